"""An unquoted API key with a space, or a key after `--api-key=` and a space, is printed in the
usage error of an admin command. With --control the key is one argument.
"""

import subprocess

from support.harness import BINARY, IS_CONTROL, finish

SECRET = "secret0123456789"
KEY_ARGUMENTS = [f"--api-key={SECRET}"] if IS_CONTROL else ["--api-key=", SECRET]

errors = [
    subprocess.run([BINARY, command, *KEY_ARGUMENTS], capture_output=True, text=True).stderr
    for command in ["keys", "drain"]
]
leaks = [error.splitlines()[0] for error in errors if SECRET in error]
finish(not leaks, "no usage error holds the key", leaks)

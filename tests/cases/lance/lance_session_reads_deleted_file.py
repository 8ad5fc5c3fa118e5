"""As `reused_generated_name_reads_old_file`, but one pylance session scans both files. It caches
by the path, and returns the rows of the deleted file.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--keep-session")
runpy.run_path(str(Path(__file__).with_name("reused_generated_name_reads_old_file.py")))

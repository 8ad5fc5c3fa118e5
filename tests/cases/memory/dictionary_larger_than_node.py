# load: heavy
"""A Lance client stores one dictionary that decodes to 400 MiB. A cold take of one row decodes all of
it on a node of 256 MiB. With --control the dictionary has 400 KiB.
"""

from support.dictionaries import check_cold_take
from support.harness import IS_CONTROL, MIB

check_cold_take(memory_mib=256, file_count=1, mask_bytes=50 * (1024 if IS_CONTROL else MIB))

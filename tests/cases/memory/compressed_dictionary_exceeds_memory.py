# load: heavy
"""Twelve Lance appends store sparse masks in a dictionary column. Lance compresses each file's
dictionary of 96 MiB with LZ4, and decodes it whole for any row. One cold take of twelve `name` values
takes a node of 512 MiB far over its budget. With --control the masks have 12 KiB.
"""

from support.dictionaries import check_cold_take
from support.harness import IS_CONTROL, MIB

check_cold_take(memory_mib=512, file_count=12, mask_bytes=12 * (1024 if IS_CONTROL else MIB))

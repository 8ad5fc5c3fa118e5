"""A deregistration failed under 16d2364 after it had moved and deleted registered tags. The table is
dropped after the upgrade, and the directory that the purge leaves lacks those tags.

Promise: catalog.md, a drop "leaves the table as it was registered".
"""

from support.registered_tags import check_purge_of_fault_fixture

check_purge_of_fault_fixture(has_catalog=True)

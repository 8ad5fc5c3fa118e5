"""A deregistration failed under 16d2364 after it had moved and deleted registered tags. The table is
dropped after the upgrade, and the directory that the final deletion leaves lacks those tags.

Promise: catalog.md, a drop "leaves the table as it was registered".
"""

from support.registered_tags import check_drop_of_fault_fixture

check_drop_of_fault_fixture(has_catalog=True)

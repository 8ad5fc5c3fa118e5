# expected-failure: strict
"""As `upgrade_loses_registered_tags`, but the catalog is restored from an archive of 16d2364, which has
no record of the registered tags. With --control the catalog's directories are upgraded.
"""

from support.harness import IS_CONTROL
from support.registered_tags import check_drop_of_fault_fixture

check_drop_of_fault_fixture(has_catalog=IS_CONTROL)

# expected-failure: race
"""As `restart_waits_for_removed_candidate`, but the leader from before the campaign continues, so
the removal has an earlier term than the saved vote.
"""

from support.removed_candidates import check_restart_after_removal

check_restart_after_removal(elects_new_leader=False)

"""A voter campaigns in the term that a voter with a lower id wins, and a restarted voter saves its
vote. The candidate is removed and stopped. After a restart of all voters, they wait for it. With
--control it is started with an empty disk.
"""

from support.removed_candidates import check_restart_after_removal

check_restart_after_removal(elects_new_leader=True)

# A delayed command undid a later one

Found by a model testing the clients.

**How it showed.** pylance retried a tag update that had timed out, and then made another. The first copy arrived
afterwards on the old connection, and moved the tag back (`late_tag_update_moves_tag_back`).

**Cause.** Each S3 retry has a new transaction id, and the first stayed usable for 120 s.

**Fix.** Every copy of a command carries a deadline in catalog time, 5 s after the node first sent it, and has no
effect if it is applied later. The node reports `OutcomeUnknown` only once that deadline has passed. Deriving the id
from the request was rejected: an S3 retry cannot be told from a later, identical request. A registration has no
deadline, since it can take longer.

**Cost.** That `OutcomeUnknown` comes after 5 s instead of 3 s.

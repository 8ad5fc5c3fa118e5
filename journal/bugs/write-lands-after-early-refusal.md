# A write lands after a definite `PermissionDenied` or `LimitExceeded` (open)

**Found by:** models testing the errors of repeated REST writes.

**Symptom:** An insert is still uploading when its repeat with a read key gets 403, and then lands. A request that a small node has refused
with 413 lands if its caller sends the same id to a larger node. Two native clients that share an id follow the same rule.

**Cause:** The refusal is definite if the id has not landed at the time of the lookup. It is not recorded, so it does not stop
an attempt with another key or on another node.

**Tried:**

1. Recording the refusal as the outcome of the id (`95e4a1f`). A read key could then
   [fail another tenant's write and fill the voters' memory](read-key-decides-transaction-outcome.md).
2. Answering `OutcomeUnknown` unless the refusal is the recorded outcome (`efab358`). A first attempt then
   [never got a definite error](permanent-refusal-stays-unknown.md), which takes only plain use.

Recording a 413 only for a key with a write grant was not tried.

**Test:** The cases `rest_write_lands_after_403` and `rest_write_lands_after_413`, which are expected to fail.

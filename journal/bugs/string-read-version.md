# A nested version was refused as a decimal string

**Found.** A model testing the REST API found it: `commit_transaction` refused `"read_version": "1"`.

**Cause.** Only top-level fields were converted.

**Fix.** The conversion follows paths, which include the versions of both batch commits. Converting by name at any
depth would also change a property named `version`.

**Tests.** The case `string_read_version_is_refused`.

**Cost.** None.

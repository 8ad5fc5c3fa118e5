# An overwrite reset a long retention to the default

Found by a model reading the code.

**Cause.** An overwrite creates a new table, which inherited only the primary key.

**Fix.** Without `retention_s`, it takes the longer of the default and the replaced table's retention
(`overwrite_keeps_a_retention_above_the_default`). Inheriting a shorter one was rejected: programs may rely on the
default. Properties are not inherited. There is no cost in speed or format.

# Rotating secrets

## Problem

`cluster_secret` authenticated nodes, signed gateway credentials and signed the names of shared files. Changing it needed a stop of every node.

| Use | With two valid values |
|---|---|
| The handshake | The server tries both, and answers with the one that matched |
| Gateway credentials | s3s asks for one secret key before it checks a signature. The access key id therefore ends in 32 bits of a hash of its secret key |
| File names | Accepting both is not enough: the checks of a Lance commit compare a client's names with generated ones as text |

## A key for file names that does not rotate

| Option | Result |
|---|---|
| Parse and format each name again before every comparison | Not built: three modules of `pennon-lance` compare names, and a missed one would take an unchanged fragment for a rewritten one |
| Derive it from `_pennon/identity` | Not built: it needs no setting, but whoever has once read the bucket could forge names for good |
| **`file_name_secret`, which defaults to `cluster_secret`** | A cache node refuses a `secondary_cluster_secret` without it, so a rotation cannot omit it |

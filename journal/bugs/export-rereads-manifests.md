# The first export after a restart read every manifest

Found by a model testing the export. A busy table keeps about 2,000 exports, and the exporter then paused for
that many requests.

**Cause.** The search for a fork read the manifests down to the first foreign one.

**Fix.** A direct commit follows the newest manifest that its writer saw, so a background export stops after four
manifests at or below the recorded export. A deregistration still reads them all.

**Tests.** `tests/cases/exports/export_rereads_every_manifest.py`.

**Cost.** A direct commit that lands four exports after its writer listed the directory is reported only by a deregistration.

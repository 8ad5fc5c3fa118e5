# A PEM file with a byte order mark was refused

**Found.** A model testing the operator's tools found it. Nodes and clients reported that it had no PEM
section.

**Cause.** The parser looks for `-----BEGIN` at the start of a line.

**Fix.** Pennon removes the mark from each line before it parses the file. pylance reads the `ca_file` of
`to_lance()` and `SSL_CERT_FILE` itself, so the fix does not reach those.

**Tests.** The case `pem_with_byte_order_mark_is_refused`.

**Cost.** None.

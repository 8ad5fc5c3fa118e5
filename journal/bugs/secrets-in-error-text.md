# Error messages held secrets

Found by a model testing the operator's tools.

**Symptom.** A tenant got the store's session token in an error, and a node printed its TLS private key.

**Cause.** Messages included the body of the store's reply, the PEM parser's error, and the values of path settings.

**Fix.** A store error is built from the status and the S3 code only. Removing known secrets from the text would
miss other encodings and the replies of credential providers. TLS and `--config` errors name the setting.
`--print-config`, `--help` and usage errors hide file contents that were given as a file name. Usage errors
also hide a stray word that is taken for a subcommand or a positional argument.

**Tests.** The cases `store_error_reveals_session_token`, `usage_error_prints_secret` and `tls_error_prints_private_key`,
`description_holds_no_text_of_a_reply_but_its_code` and `contents_in_place_of_a_file_name_are_never_printed`.

**Cost.** Logs lack the store's own explanation.

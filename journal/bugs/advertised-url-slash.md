# A trailing slash in `advertised_url` broke Lance clients

**Found.** A model testing the operator's tools found it. `to_lance()` failed with "there is no route POST
//v1/table/t/describe".

**Cause.** The node published the text unchanged, and clients append paths to it.

**Fix.** The node removes trailing slashes before it publishes the URL.

**Tests.** The case `advertised_url_slash_breaks_to_lance`.

**Cost.** None.

# A drop deleted registered files whose names were dated ahead

Found by a model testing the operator's tools.

**How it showed.** A table from a cluster whose time was ahead was registered and dropped. Cleanup deleted the files
that it was registered with (`drop_deletes_files_with_future_names`).

**Cause.** A timestamp after the registration, in a name of Pennon's form, counted as proof of a later upload.

**Fix.** The timestamp must also exceed those in the names of all registered files.

**Cost.** A field in catalog format 4, and one pass over the files of a registration.

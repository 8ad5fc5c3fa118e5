# Sliced structs and deep types crashed the Python client

Found by a model testing the clients.

## Symptom

A slice of a struct that holds a struct panicked. A type of 6,000 levels overflowed the stack.

## Cause

arrow-rs 59 applies the offset of a nested struct twice, and imports a schema recursively.

## Fix

The import moves the offsets of structs and fixed-size lists to their children, and checks the depth first,
without recursion.

## Tests

The cases `sliced_nested_struct_panic` and `deep_type_crashes_client`, and
`test_slices_of_nested_types_keep_their_values`.

## Cost

No values are copied.

# Formats that two releases can share

## Problem

Postcard has no tags, so each added field was a new version of every format that held it, and each upgrade stopped the
cluster. 75 fields in 21 files were marked with the version that added them, and five decoders branched on a thread-local version.
About 200 types are encoded, so the cost of an encoding in code matters as much as its speed.

## Options

One upsert's delta, of 1 row and of 100,000 scattered rows. Each figure is the best of 7 batches, on a loaded 32-core machine with
mimalloc. The prost figures include the conversion from and to today's types. No list is packed here, except by prost.

| Encoding | Bytes | Encode, µs | Decode, µs | Large: MB | Encode, ms | Decode, ms | An old reader skips a new field |
|---|---|---|---|---|---|---|---|
| postcard | 156 | 0.36 | 0.75 | 1.1 | 3.8 | 3.0 | No |
| prost, with mirror types | 160 | 0.50 | 0.87 | 1.2 | 6.6 | 4.5 | Yes |
| **CBOR with indexes** (`serde_cbor_2`) | 243 | 0.78 | 2.13 | 2.7 | 6.7 | 15.6 | Yes |
| MessagePack arrays (`rmp-serde`) | 209 | 0.80 | 1.05 | 2.0 | 8.7 | 9.0 | No |
| MessagePack with names | 812 | 1.53 | 2.03 | 6.8 | 18.1 | 20.9 | Yes |
| postbag, slim | 188 | 2.52 | 5.13 | 1.7 | 31.1 | 80.7 | Yes |
| postbag, with names | 826 | 5.87 | 14.57 | 6.7 | 73.5 | 193.9 | Yes |

prost was the plan, and is the fastest with tags. But it cannot be derived on types with newtypes, `Arc`, persistent maps or
openraft's types, so each would need a mirror and two conversions. Its sample covered only the common fields of a delta, and took three
messages. Every later change would be written three times, and a field that a conversion forgets is lost silently.

CBOR costs 1.3 µs more than prost for each decoding of a small delta. A commit is decoded about six times in the cluster, against about
800 µs of CPU for a commit in all, so that is about 1% by estimate. `hubline.toml` [lost 7%](read-barrier.md) over several changes that include this one. The long lists that make the large delta slow are packed as postcard
byte strings: deleted rows, replaced rows and the runs of row ids. The deltas in a voter's memory stay postcard. A snapshot and the archive now
decode and encode them again, where they copied the bytes.

## What CBOR with indexes gets wrong

| Trap | Guard |
|---|---|
| serde's own `Duration` and `Range` accept only field names, and the library refuses most `u128`s | Such fields are packed, and the test `format_compatibility` refuses one that is not |
| `Some(None)` decodes as `None` | The same test refuses `Option<Option<_>>` |
| A tag is a position, so an inserted field shifts the later ones | The same test refuses it |
| Postcard concatenates: a request of three values was decoded as its first two, `()` was an empty body, and a list was its length and its items | Five callers relied on that, and were changed |

## The decoder

`serde_cbor_2` inlines a type's visitor once for each form of a length, and twice more for indefinite ones. One codegen unit of its decoders was 15 MB in the binary crate and 11 MB in the
catalog's, and the build waited for each. `encoding/decoder.rs` reads an item's header in one function that is not generic. The library still encodes, and a property test compares the two decoders.

| | The library | `decoder.rs` |
|---|---|---|
| Compiling the binary crate, s | 198 | 88 |
| Generating the catalog crate's code, s | 132 | 53 |
| Decoding an append's delta of 205 bytes, ns: best of 200 batches, three times alternately | 1,597, 921, 902 | 818, 816, 813 |

The builds are single runs at load averages of 60 to 100, with 256 codegen units. The guess that the library's decoder explained the 7% of `hubline.toml` is not supported: a decoding gains only a tenth.
`minicbor-serde` and `ciborium` were not tried.

## The converter

| Option | Result |
|---|---|
| Frozen old types, with `From` for each of today's | Not built: about 100 conversions, which every change of a type would break |
| A transcoder that a recorded schema drives | Not built: it needs a schema language, and special cases for three changed layouts |
| **Frozen old types that serialize as CBOR with names** | 1,300 lines, nearly all declarations. serde's derived decoders accept names as well as indexes, so today's types read the output with no conversion code |

Nothing is rewritten at an upgrade. The archive stays readable for the length of the retention anyway, so its blocks need a conversion at
each read, and the log and snapshots use the same one.

## Not done

- Old log entries still replay under old rules in the state machine, through about 45 checks of the entry's version. Whether an old
  record succeeded depends on the state, so a converter without the state cannot translate it into one with the same effect.
- A leader always writes the newest version. A rolling upgrade needs a replicated version that an operator raises.
- A command's digest hashes its postcard encoding, so a repeat across two releases with different fields counts as another request.

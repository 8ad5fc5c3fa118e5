use bytes::Bytes;
use pennon_core::{layout::FileNamer, *};
use proptest::{collection::vec, prelude::*};

proptest! {
    #[test]
    fn version_sequence_returns_each_version(runs in vec((0u64..1 << 40, 0u32..5), 0..600)) {
        let expected: Vec<Version> =
            runs.iter().flat_map(|&(version, count)| (0..count).map(move |_| Version(version))).collect();
        let sequence: VersionSequence = expected.iter().copied().collect();
        let sequence: VersionSequence = postcard::from_bytes(&postcard::to_stdvec(&sequence)?)?;
        prop_assert_eq!(&sequence.iter().collect::<Vec<_>>(), &expected);
        for offset in 0..=expected.len() {
            prop_assert_eq!(sequence.get_version(offset as u32), expected.get(offset).copied());
        }
    }

    #[test]
    fn row_id_sequence_maps_offsets_both_ways(
        row_ids in proptest::collection::btree_set(0u64..200, 0..150),
        rotation in 0usize..3,
    ) {
        let mut row_ids: Vec<RowId> = row_ids.into_iter().map(RowId).collect();
        let rotation = rotation.min(row_ids.len());
        row_ids.rotate_left(rotation);
        let sequence: RowIdSequence = row_ids.iter().copied().collect();
        for value in 0..200u32 {
            prop_assert_eq!(sequence.get_row_id(value), row_ids.get(value as usize).copied());
            let expected_offset = row_ids.iter().position(|id| id.0 == u64::from(value));
            prop_assert_eq!(sequence.find_offset(RowId(value.into())), expected_offset.map(|offset| offset as u32));
        }
    }

    #[test]
    fn integer_key_decodes_to_its_value(value: i128) {
        let mut keys = KeyList::default();
        keys.push_integer(value);
        prop_assert_eq!(keys.iter().map(decode_integer_key).collect::<Vec<_>>(), [Some(value)]);
    }
}

#[test]
fn shared_file_name_is_valid_only_for_its_table_and_range() {
    let location = FileLocation::Shared { object_id: SharedObjectId::new(5, 6), offset: 700 };
    let file =
        DataFile { id: FileId::new(1, 2), location, size_bytes: 80, lance_metadata: Bytes::new() };
    let namer = FileNamer::new("secret", TableId(1));
    let name = namer.format_file_name(&file);
    assert_eq!(namer.parse_file_name(&name), Ok((file.id, file.location, Some(80))));
    assert!(FileNamer::new("secret", TableId(2)).parse_file_name(&name).is_err());
    assert!(namer.parse_file_name(&name.replace("-700-", "-0-")).is_err());
    assert!(namer.parse_file_name("../2.lance/data/a.lance").is_err());
}

#[test]
fn timestamped_id_keeps_its_timestamp() {
    assert_eq!(
        TransactionId::new(1_799_000_000_123, u128::MAX).get_timestamp_ms(),
        1_799_000_000_123
    );
}

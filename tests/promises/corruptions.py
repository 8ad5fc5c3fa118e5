"""Changes one entry of a table's record, so that the model must report a violation."""

from copy import deepcopy
from dataclasses import replace

from records import CORRUPT_TEXT, TABLES, Fault, Listing, Read, TextSearch, TtlChange, Write


def copy_record(records, record_class, is_match=lambda _: True):
    """Replaces the middle one of the matching records with a copy, and returns that."""
    indexes = [
        index
        for index, record in enumerate(records)
        if isinstance(record, record_class) and is_match(record)
    ]
    index = indexes[len(indexes) // 2]
    records[index] = deepcopy(records[index])
    return records[index]


def copy_read(records, method, consistency="pinned"):
    def is_match(read):
        return (read.method, read.consistency) == (method, consistency) and len(read.rows) > 1

    return copy_record(records, Read, is_match)


def copy_landed_write(records, operation):
    """Removes the other attempts of the write."""
    write = copy_record(records, Write, lambda it: it.operation == operation and it.version)
    records[:] = [
        record
        for record in records
        if record is write or getattr(record, "transaction_id", None) != write.transaction_id
    ]
    return write


def damage_text(records):
    copy_read(records, "take").rows[0]["text"] = CORRUPT_TEXT


def omit_row(records):
    copy_read(records, "get").rows.pop()


def omit_nearest_row(records):
    copy_read(records, "search").rows.pop(0)


def change_row_id(records):
    copy_read(records, "get").rows[0]["_rowid"] += 1


def change_increments(records):
    for index, record in enumerate(records):
        if isinstance(record, Write) and record.operation == "increment":
            rows = [row | {"hit_count": row["hit_count"] + 1} for row in record.rows]
            records[index] = replace(record, rows=rows)


def delay_latest_read(records):
    read = copy_read(records, "get", "latest")
    read.version = None
    read.started_at = read.ended_at = max(getattr(it, "started_at", 0) for it in records)


def lower_latest_version(records):
    copy_record(records, Read, lambda it: it.consistency == "latest" and it.version).version = 1


def acknowledge_unlisted_write(records):
    records.append(replace(copy_landed_write(records, "upsert"), transaction_id="unlisted"))


def reject_landed_write(records):
    copy_landed_write(records, "update").error_kind = "Conflict"


def lower_base_version(records):
    copy_landed_write(records, "upsert").base_version = 1


def change_conflict_winner(records):
    copy_record(records, Write, lambda it: it.error_kind == "Conflict").winning_version = 1


def change_filters(records):
    for index, record in enumerate(records):
        if isinstance(record, Write) and record.operation == "delete_where":
            records[index] = replace(record, argument=record.argument + 1)


def raise_ttls(records):
    records[:] = [replace(it, ttl_s=3600) if isinstance(it, TtlChange) else it for it in records]


def keep_initial_texts(records):
    search = max((it for it in records if isinstance(it, TextSearch)), key=lambda it: it.started_at)
    keys = TABLES[search.table_name].edited_keys
    records.append(replace(search, source_names={(key, 0): "an object" for key in keys}))


def fork_version(records):
    versions = copy_record(records, Listing).versions
    versions[5] = replace(versions[5], transaction_id="forked")


def omit_version(records):
    copy_record(records, Listing).versions.pop(5)


def isolate_answering_node(records):
    read = copy_record(
        records, Read, lambda it: it.node_id and it.consistency == "latest" and it.rows
    )
    records.append(Fault("isolation", read.started_at - 1, read.ended_at + 1, (read.node_id,)))


# The table, and the kind of violation that must become more frequent.
CORRUPTIONS = {
    damage_text: ("registered", "wrong-answer"),
    omit_row: ("registered", "wrong-answer"),
    omit_nearest_row: ("registered", "wrong-answer"),
    change_row_id: ("registered", "wrong-row-id"),
    change_increments: ("registered", "wrong-answer"),
    delay_latest_read: ("registered", "wrong-answer"),
    lower_latest_version: ("registered", "stale-version"),
    acknowledge_unlisted_write: ("registered", "lost-commit"),
    reject_landed_write: ("registered", "rejected-write-landed"),
    lower_base_version: ("registered", "missed-conflict"),
    change_conflict_winner: ("registered", "false-rejection"),
    change_filters: ("expiring", "wrong-filtered-delete"),
    raise_ttls: ("expiring", "early-expiry"),
    keep_initial_texts: ("purged_0", "text-remains"),
    fork_version: ("registered", "fork"),
    omit_version: ("registered", "gap"),
    isolate_answering_node: ("registered", "minority-answer"),
}

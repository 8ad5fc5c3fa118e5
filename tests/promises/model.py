"""Replays the recorded writes of one table, and compares every reply with the result."""

import bisect
import itertools
import math
from collections import Counter, defaultdict

from records import SCHEMA, Fault, Listing, Purge, Read, TextSearch, TtlChange, Write
from workload import SEARCH_ROW_COUNT, TRANSIENT_ERROR_KINDS

from pennon import VersionInfo

RECOVERY_VERSION_STEP = 1_000_000
ROW_PRESERVING_OPERATIONS = ("compaction", "lance", "purged")


def remove_metadata(row):
    return {name: value for name, value in row.items() if name[0] != "_"}


def compute_distance(left, right):
    return sum((a - b) ** 2 for a, b in zip(left, right, strict=True))


class TableModel:
    """A row is a dict without null values. `_origin` is the version that inserted it."""

    def __init__(self, spec, records):
        self.spec, self.violations, self.counts = spec, [], Counter()
        records_by_class = defaultdict(list)
        for record in records:
            records_by_class[type(record)].append(record)
        self.reads, self.listings = records_by_class[Read], records_by_class[Listing]
        self.faults, self.ttl_changes = records_by_class[Fault], records_by_class[TtlChange]
        self.purges, self.text_searches = records_by_class[Purge], records_by_class[TextSearch]
        self.attempts = defaultdict(list)
        for attempt in sorted(records_by_class[Write], key=lambda write: write.started_at):
            self.attempts[attempt.transaction_id].append(attempt)
        self.replies = [
            request
            for request in [*self.reads, *records_by_class[Write]]
            if request.version and not request.error_kind
        ]
        self.infos, self.landed_versions, self.written_keys = {}, {}, {}
        self.key_versions, self.key_rows = defaultdict(list), defaultdict(list)
        self.added_columns = {}
        # A row id and the key and origin of its row, in both directions. Replies reveal them.
        self.row_ids, self.row_owners = {}, {}
        self.initial_keys = spec.keys_by_initial_row_id

    def report_violation(self, kind, message, request=None):
        self.violations.append((kind, f"{self.spec.name}: {message}; {str(request or '')[:900]}"))

    def check_records(self):
        self.check_listings()
        self.add_purged_versions()
        self.build_time_bounds()
        self.replay_versions()
        for read in self.reads:
            if read.version and not read.error_kind:
                self.check_row_ids(read, [(row["id"], row["_rowid"]) for row in read.rows])
        for attempts in self.attempts.values():
            self.check_attempts(attempts)
        for read in self.reads:
            self.check_read(read)
        self.check_sessions()
        self.check_purges()
        self.check_fault_intervals()
        return self

    # The history

    def check_listings(self):
        for listing in self.listings:
            for info in listing.versions:
                if self.infos.setdefault(info.version, info) != info:
                    self.report_violation("fork", f"{info} and {self.infos[info.version]}")
            versions = sorted(info.version for info in listing.versions)
            steps = Counter(later - earlier for earlier, later in itertools.pairwise(versions))
            del steps[1]
            if steps != Counter([RECOVERY_VERSION_STEP] * listing.is_after_restore):
                self.report_violation("gap", f"a listing has the steps {dict(steps)}")
            if listing.is_after_restore and (missing := set(self.infos) - set(versions)):
                self.report_violation("lost-commit", f"the restore lacks {sorted(missing)[:9]}")
        self.head_version = max(self.infos)

    def add_purged_versions(self):
        """No listing has them. The writes among them are known from their acknowledgements."""
        first_version = min(self.infos)
        for version in range(1, first_version if self.purges else 1):
            self.infos[version] = VersionInfo(version, 0, "purged", "")
        for write in (it for it in self.replies if isinstance(it, Write) and self.purges):
            if write.version < first_version:
                if self.infos[write.version].transaction_id not in ("", write.transaction_id):
                    self.report_violation("fork", "another write has its version", write)
                self.infos[write.version] = VersionInfo(
                    write.version, 0, "purged", write.transaction_id
                )
        if 1 not in self.infos and self.spec.kind != "registered":
            self.report_violation("gap", f"the listings start at version {first_version}")

    def may_be_purged(self, version, time_s):
        """A purge that has failed and names no version may have given up any but the head."""
        return any(
            version < (purge.get_first_retained_version() or self.find_ceiling(time_s))
            for purge in self.purges
            if purge.started_at < time_s
        )

    def build_time_bounds(self):
        """A version is a floor once a reply has named it. A write or `latest` read is a ceiling."""
        floors = sorted((reply.ended_at, reply.version) for reply in self.replies)
        self.floor_times = [time_s for time_s, _ in floors]
        self.floors = list(itertools.accumulate((version for _, version in floors), max))
        ceilings = [
            (self.attempts[reply.transaction_id][0].started_at, reply.version - 1)
            if isinstance(reply, Write)
            else (reply.started_at, reply.version)
            for reply in self.replies
            if isinstance(reply, Write) or reply.consistency == "latest"
        ]
        ceilings.sort(reverse=True)
        self.ceiling_times = [time_s for time_s, _ in ceilings][::-1]
        self.ceilings = list(itertools.accumulate((version for _, version in ceilings), min))[::-1]

    def find_floor(self, time_s):
        """The head was at least this version at `time_s`."""
        index = bisect.bisect_left(self.floor_times, time_s)
        return self.floors[index - 1] if index else 1

    def find_ceiling(self, time_s):
        """The head was at most this version at `time_s`."""
        index = bisect.bisect(self.ceiling_times, time_s)
        return self.ceilings[index] if index < len(self.ceilings) else self.head_version

    def find_commit_interval(self, version):
        first_index = bisect.bisect_left(self.ceilings, version)
        last_index = bisect.bisect_left(self.floors, version)
        return (
            self.ceiling_times[first_index - 1] if first_index else 0,
            self.floor_times[last_index] if last_index < len(self.floors) else math.inf,
        )

    def get_row(self, key, version):
        if index := bisect.bisect(self.key_versions.get(key, ()), version):
            return self.key_rows[key][index - 1]
        if key in self.spec.initial_row_ids:
            return self.spec.build_initial_row(key) | {"_origin": 0}
        return None

    def list_column_names(self, version):
        added_names = (name for added, name in self.added_columns.items() if added <= version)
        return (*SCHEMA.names, *added_names)

    def list_distinct_versions(self, keys, first_version, last_version):
        """The versions of that range at which the rows of `keys` or the columns may differ."""
        versions = {first_version}
        for changes in [list(self.added_columns), *(self.key_versions.get(k, ()) for k in keys)]:
            start, end = (bisect.bisect(changes, it) for it in (first_version, last_version))
            versions.update(changes[start:end])
        return sorted(versions)

    def replay_versions(self):
        self.audited_keys = {
            read.version: {row["id"] for row in read.rows}
            for read in self.reads
            if read.client_name == "audit" and read.method == "get" and not read.error_kind
        }
        for version, info in sorted(self.infos.items()):
            if attempts := self.attempts.get(info.transaction_id):
                if self.landed_versions.setdefault(info.transaction_id, version) != version:
                    self.report_violation("applied-twice", f"again as {version}", attempts[0])
                changes = self.apply_write(attempts[0], version)
                self.counts[f"landed {attempts[0].operation}"] += 1
            elif info.operation == "delete" and self.spec.kind == "expiring":
                changes = self.apply_expiry(version)
            else:
                changes = {}
                self.counts[f"landed {info.operation}"] += 1
                is_added = version == 1 or version > RECOVERY_VERSION_STEP
                if info.operation not in ROW_PRESERVING_OPERATIONS and not is_added:
                    self.report_violation("unknown-commit", f"no client sent {info}")
            self.written_keys[version] = set(changes)
            for key, row in changes.items():
                self.key_versions[key].append(version)
                self.key_rows[key].append(row)

    def apply_write(self, write, version):
        """Returns the new row, or `None`, of each key that counts as written."""
        changes = {}
        if write.operation == "add_columns":
            self.added_columns[version] = write.argument
        elif write.operation == "delete_where":
            changes = dict.fromkeys(self.apply_filter(write, version))
        for values in write.rows:
            key = values["id"]
            row = self.get_row(key, version - 1)
            if write.operation == "delete_row_ids":
                read_row = self.get_row(key, write.argument) or {}
                if row and row["_origin"] == read_row.get("_origin"):
                    changes[key] = None
            elif write.operation == "delete" or (
                row is None and write.operation in ("update", "increment")
            ):
                changes[key] = None
            elif write.operation == "increment":
                changes[key] = row | {"hit_count": row.get("hit_count", 0) + values["hit_count"]}
            else:
                if row and write.operation == "append":
                    self.report_violation("duplicate-key", f"in version {version}", write)
                changes[key] = (row or {"_origin": version}) | values
        if write.base_version:
            self.counts["landed with a base version"] += 1
            for other in range(write.base_version + 1, version):
                is_schema_change = other in self.added_columns and changes
                if is_schema_change or self.written_keys.get(other, set()) & set(changes):
                    self.report_violation("missed-conflict", f"with version {other}", write)
        return changes

    def list_deleted_keys(self, version):
        """Which rows a filter or an expiry deletes depends on timing, so the audit reads that."""
        if version not in self.audited_keys:
            self.report_violation("unreadable-version", f"the audit could not read {version}")
            return set()
        keys = {key for key in self.spec.edited_keys if self.get_row(key, version - 1)}
        return keys - self.audited_keys[version]

    def apply_filter(self, write, version):
        def is_match(key, at_version):
            return (self.get_row(key, at_version) or {}).get("user_id") == write.argument

        keys = self.spec.edited_keys
        if write.base_version:
            return {key for key in keys if is_match(key, write.base_version)}
        deleted_keys, floor = self.list_deleted_keys(version), self.find_floor(write.started_at)
        floor = min(floor, version - 1)
        for key in keys:
            if key in deleted_keys and not is_match(key, version - 1):
                self.report_violation("wrong-filtered-delete", f"{key} did not match", write)
            versions = self.list_distinct_versions([key], floor, version - 1)
            if key not in deleted_keys and all(is_match(key, other) for other in versions):
                self.report_violation("wrong-filtered-delete", f"{key} was left", write)
        self.counts["rows deleted by a filter"] += len(deleted_keys)
        return deleted_keys

    def apply_expiry(self, version):
        earliest_s, latest_s = self.find_commit_interval(version)
        # A setting holds at most from its request until a later one has succeeded.
        replaced_before_s = max(
            (
                it.started_at
                for it in self.ttl_changes
                if it.ended_at < earliest_s and not it.error_kind
            ),
            default=0,
        )
        ttls_s = [
            change.ttl_s or math.inf
            for change in self.ttl_changes
            if replaced_before_s <= change.started_at <= latest_s
        ]
        keys = self.list_deleted_keys(version)
        for key in keys:
            accessed_at = self.get_row(key, version - 1).get("accessed_at", math.inf)
            if accessed_at + min(ttls_s, default=math.inf) > latest_s:
                message = f"version {version} deleted {key} of {accessed_at} before {latest_s}"
                self.report_violation("early-expiry", f"{message}, with ttl_s in {ttls_s}")
        self.counts["expired rows"] += len(keys)
        return dict.fromkeys(keys)

    # The replies

    def check_row_ids(self, request, pairs):
        for key, row_id in pairs:
            if row := self.get_row(key, request.version):
                owner = (key, row["_origin"])
                self.row_ids.setdefault(owner, row_id)
                if (self.find_row_id(key, row), self.find_owner(row_id, owner)) != (row_id, owner):
                    self.report_violation("wrong-row-id", f"{owner} has {row_id}", request)
                self.row_owners.setdefault(row_id, owner)

    def find_row_id(self, key, row):
        if row["_origin"] == 0:
            return self.spec.initial_row_ids[key]
        return self.row_ids.get((key, row["_origin"]))

    def find_owner(self, row_id, default=None):
        if row_id in self.initial_keys:
            return self.initial_keys[row_id], 0
        return self.row_owners.get(row_id, default)

    def check_attempts(self, attempts):
        first, version = attempts[0], self.landed_versions.get(attempts[0].transaction_id)
        self.counts["writes"] += 1
        if version and version <= self.find_floor(first.started_at):
            self.report_violation("stale-version", f"it landed as {version}", first)
        for attempt in (attempt for attempt in attempts if attempt.ended_at < math.inf):
            self.counts[f"write replies: {attempt.error_kind or 'ok'}"] += 1
            if not attempt.error_kind:
                if attempt.version != version:
                    self.report_violation("lost-commit", f"it is listed as {version}", attempt)
                elif attempt.row_ids and attempt.operation in ("append", "upsert"):
                    keys = [row["id"] for row in attempt.rows]
                    self.check_row_ids(attempt, zip(keys, attempt.row_ids, strict=True))
            elif attempt.error_kind not in TRANSIENT_ERROR_KINDS:
                if version:
                    self.report_violation("rejected-write-landed", f"as {version}", attempt)
                elif not self.is_rejection_justified(attempt, first.started_at):
                    self.report_violation("false-rejection", "nothing justifies it", attempt)

    def is_rejection_justified(self, write, started_at):
        keys, ceiling = {row["id"] for row in write.rows}, self.find_ceiling(write.ended_at)
        if write.error_kind == "DuplicateKey" and write.operation == "append":
            versions = self.list_distinct_versions(keys, self.find_floor(started_at), ceiling)
            return any(self.get_row(key, version) for key in keys for version in versions)
        if write.error_kind in ("Expired", "VersionNotFound") and write.base_version:
            return self.may_be_purged(write.base_version, write.ended_at)
        if write.error_kind != "Conflict" or not write.is_retryable or not write.base_version:
            return False
        if write.operation == "delete_where":
            keys = self.apply_filter(write, None)
        winner = write.winning_version or 0
        is_conflicting = winner in self.added_columns or keys & self.written_keys.get(winner, set())
        return write.base_version < winner <= ceiling and bool(is_conflicting)

    def find_mismatch(self, read, version):
        if read.column_names != self.list_column_names(version):
            return f"expected the columns {self.list_column_names(version)}"
        for row in read.rows:
            expected_row = self.get_row(row["id"], version)
            if expected_row is None or remove_metadata(row) != remove_metadata(expected_row):
                return f"expected {expected_row}, got {row}"
            if self.find_row_id(row["id"], expected_row) not in (None, row["_rowid"]):
                return f"expected another row id in {row}"
        actual = [row["id"] for row in read.rows]
        if read.method == "search":
            return self.find_search_mismatch(read, version)
        if read.method == "take":
            actual, expected = [row["_rowid"] for row in read.rows], []
            for row_id in read.selectors:
                key, origin = self.find_owner(row_id, (None, None))
                if (
                    row_id in actual
                    or (self.get_row(key, version) or {}).get("_origin", -1) == origin
                ):
                    expected.append(row_id)
        else:
            expected = [key for key in read.selectors if self.get_row(key, version)]
        if read.method == "scan":
            actual, expected = sorted(actual), sorted(expected)
        return None if actual == expected else f"expected {expected[:12]}, got {actual[:12]}"

    def list_searched_keys(self, read):
        is_filtered = read.user_id is not None
        return {*self.spec.edited_keys, *([] if is_filtered else self.spec.initial_keys)}

    def find_search_mismatch(self, read, version):
        """The search scans every partition of an `IVF_FLAT` index, so it is exact."""
        rows = filter(None, (self.get_row(key, version) for key in self.list_searched_keys(read)))
        distances = {
            row["id"]: compute_distance(row["vector"], read.selectors)
            for row in rows
            if "vector" in row and (read.user_id is None or row.get("user_id") == read.user_id)
        }
        expected = sorted(distances.values())[:SEARCH_ROW_COUNT]
        actual = [distances.pop(row["id"], None) for row in read.rows]
        is_equal = expected == actual == [row["_distance"] for row in read.rows]
        return None if is_equal else f"expected the distances {expected}, got {actual}"

    def check_read(self, read):
        if read.error_kind:
            self.counts[f"failed reads: {read.error_kind}"] += 1
            is_purged = read.error_kind == "VersionNotFound" and read.version
            is_purged = is_purged and self.may_be_purged(read.version, read.ended_at)
            if read.error_kind not in TRANSIENT_ERROR_KINDS and not is_purged:
                self.report_violation("unreadable-version", read.message, read)
            return
        self.counts["reads"] += 1
        self.counts[f"reads: {read.method} {read.consistency}"] += 1
        floor = self.find_floor(read.started_at) if read.consistency == "latest" else 1
        if read.version is None:
            keys = self.list_searched_keys(read) if read.method == "search" else read.selectors
            if read.method == "take":
                keys = [self.find_owner(row_id, (None,))[0] for row_id in read.selectors]
                keys += [row["id"] for row in read.rows]
            versions = self.list_distinct_versions(keys, floor, self.find_ceiling(read.ended_at))
            if all(self.find_mismatch(read, version) for version in reversed(versions)):
                message = f"it matches none of {versions[-9:]}: {self.find_mismatch(read, floor)}"
                self.report_violation("wrong-answer", message, read)
        elif read.version not in self.infos:
            self.report_violation("lost-commit", "the version is not listed", read)
        elif read.version < floor:
            self.report_violation("stale-version", f"a client had seen {floor}", read)
        elif mismatch := self.find_mismatch(read, read.version):
            self.report_violation("wrong-answer", mismatch, read)

    def check_sessions(self):
        seen_versions = Counter()
        for read in sorted(self.reads, key=lambda read: read.started_at):
            if read.consistency == "session" and read.version and not read.error_kind:
                if read.version < seen_versions[read.client_name]:
                    self.report_violation("stale-version", "its session saw a later one", read)
                seen_versions[read.client_name] = read.version

    def check_purges(self):
        for purge in self.purges:
            self.counts[f"purges: {purge.error_kind or 'ok'}"] += 1
            self.counts["purges with a node cut off from the catalog"] += bool(purge.down_node_ids)
            self.counts["purges that missed a node"] += bool(
                purge.error_kind and purge.get_first_retained_version()
            )
            if purge.error_kind not in (None, *TRANSIENT_ERROR_KINDS):
                self.report_violation("failed-purge", purge.message, purge)
        purges = [purge for purge in self.purges if purge.version]
        for purge, read in itertools.product(purges, self.reads):
            is_later = read.started_at > purge.ended_at and not read.error_kind
            if is_later and (read.version or math.inf) < purge.version:
                self.report_violation("purged-version-read", f"after {purge}", read)
        # A write that is in flight during the purge may upload its text again.
        last_attempt_times = {
            (row["id"], row.get("text")): attempts[-1].ended_at
            for attempts in self.attempts.values()
            for row in attempts[0].rows
        }
        for search in self.text_searches:
            # The disks are searched once every node is back, and has erased what it missed.
            times = [
                purge.started_at
                for purge in (purges if search.is_of_bucket else self.purges)
                if purge.ended_at < search.started_at and purge.get_first_retained_version()
            ]
            purged_at = max(times, default=0)
            floor = self.find_floor(purged_at)
            self.counts["text searches after a purge"] += bool(times)
            for (key, write_id), source_name in search.source_names.items():
                versions = self.list_distinct_versions([key], floor, self.head_version)
                texts = ((self.get_row(key, version) or {}).get("text") for version in versions)
                if write_id not in texts and last_attempt_times.get((key, write_id), 0) < purged_at:
                    message = f"{source_name} has {(key, write_id)} after the purge at {purged_at}"
                    self.report_violation("text-remains", message)

    def check_fault_intervals(self):
        # The first record of a write precedes its first attempt.
        first_attempts = [attempts[1] for attempts in self.attempts.values() if len(attempts) > 1]
        for fault, request in itertools.product(self.faults, [*self.reads, *first_attempts]):
            if not fault.started_at < request.started_at < request.ended_at < fault.ended_at:
                continue
            if request.node_id in fault.isolated_node_ids:
                kind = request.consistency if isinstance(request, Read) else "write"
                self.counts[
                    f"on an isolated node: {kind} {'refused' if request.error_kind else 'ok'}"
                ] += 1
                if kind != "pinned" and not request.error_kind:
                    self.report_violation("minority-answer", f"during {fault}", request)
            is_native = not request.node_id and getattr(request, "method", None) != "scan"
            if fault.name == "planned_restarts" and is_native:
                self.counts["native requests in rolling restarts"] += 1
                if request.error_kind in TRANSIENT_ERROR_KINDS:
                    self.report_violation("failure-in-rolling-restart", request.message, request)

//! LIST: the catalog's versions, tags and virtual files, merged with the store's other objects.

use futures::{StreamExt, TryStreamExt, stream};
use pennon_core::{ErrorKind, Result, Version, ensure, error};
use pennon_lance::{estimate_manifest_memory_bytes, format_manifest_name};
use pennon_proto::catalog::{VersionInfo, VersionRange};
use pennon_store::Priority;
use pennon_transport::read_unix_time_ms;
use serde::{Deserialize, Serialize};

use super::{caller::Caller, read::compute_e_tag};
use crate::lance_commit::{GaplessListing, TruncatedListing, check_recovery_gap};
use crate::lance_files::{
    ListingSnapshot, REFS_DIRECTORY, TAG_SUFFIX, TAGS_DIRECTORY, VERSIONS_DIRECTORY,
    VIRTUAL_FILE_DIRECTORIES, VirtualFiles, find_tag_file, get_manifest, get_manifest_key,
    strip_location,
};
use crate::runtime::MemoryClass;

pub(super) const MAX_PAGE_KEY_COUNT: usize = 1000;
/// The size of a manifest is known only once it is generated, and a committing client reads only
/// the versions after its own, so pages of versions start short and grow.
const MIN_VERSION_PAGE_KEY_COUNT: u64 = 8;
const GENERATION_CONCURRENCY: usize = 16;
/// The manifests that one listing generates at a time take at most this share of the pool.
const GENERATION_MEMORY_DIVISOR: usize = 2;

#[derive(Debug, Default, PartialEq)]
pub(super) struct ListedObject {
    pub key: String,
    pub size_bytes: u64,
    pub modified_at_ms: u64,
    tagged_version: Option<Version>,
}

impl ListedObject {
    fn new(key: String, size_bytes: u64, modified_at_ms: u64) -> Self {
        Self { key, size_bytes, modified_at_ms, tagged_version: None }
    }

    pub fn compute_e_tag(&self, caller: &Caller) -> String {
        let revision = self.tagged_version.map_or(self.size_bytes, |version| version.0);
        compute_e_tag(caller, &self.key, revision)
    }
}

/// The contents of a continuation token.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Cursor {
    pub start_after: Option<String>,
    pub snapshot: Option<ListingSnapshot>,
    pub truncated_listing: Option<TruncatedListing>,
    pub gapless_listing: Option<GaplessListing>,
}

impl Cursor {
    pub fn parse_token(token: &str) -> Result<Self> {
        (hex::decode(token).ok().and_then(|bytes| postcard::from_bytes(&bytes).ok()))
            .ok_or_else(|| error!(InvalidInput, "the continuation token is malformed"))
    }

    pub fn format_token(&self) -> String {
        hex::encode(postcard::to_stdvec(self).expect("a cursor must encode"))
    }
}

#[derive(Default)]
pub(super) struct Listing {
    /// Present if the listing includes virtual files.
    pub snapshot: Option<ListingSnapshot>,
    pub truncated_listing: Option<TruncatedListing>,
    pub gapless_listing: Option<GaplessListing>,
    pub objects: Vec<ListedObject>,
    pub common_prefixes: Vec<String>,
    /// The next page starts after this string.
    pub continuation_key: Option<String>,
}

/// The objects of one source, in key order.
#[derive(Default)]
struct Page {
    objects: Vec<ListedObject>,
    /// The source may have more objects after this key.
    last_key: Option<String>,
}

pub(super) async fn list_objects(
    caller: &Caller,
    prefix: &str,
    Cursor { start_after, mut snapshot, mut truncated_listing, mut gapless_listing }: Cursor,
    delimiter: Option<&str>,
    max_key_count: usize,
) -> Result<Listing> {
    let start_after = start_after.as_deref();
    // Without its slash, the location is also a prefix of other tables' keys.
    let (requested_prefix, directory) = (prefix, format!("{}/", caller.info.location));
    let prefix = if prefix == caller.info.location { &directory } else { prefix };
    let relative_prefix = strip_location(&caller.info.location, prefix)?;
    if max_key_count == 0 {
        return Ok(Listing::default());
    }
    let overlaps = |directory: &str| {
        directory.starts_with(relative_prefix) || relative_prefix.starts_with(directory)
    };
    if let (Some(handle), VERSIONS_DIRECTORY, None) = (&caller.handle, relative_prefix, start_after)
    {
        if let Some(build) = handle.find_index_build(&caller.services.committer) {
            let (info, base) = (&caller.info, &build.base);
            let size_bytes =
                get_manifest(&caller.services.files, info.id, base.version).await?.len();
            let key = get_manifest_key(info, base.version);
            let objects = vec![ListedObject::new(key, size_bytes as u64, base.timestamp_ms)];
            return Ok(Listing { objects, ..Default::default() });
        }
        truncated_listing = handle.start_listing(&caller.services.committer).await;
        gapless_listing = Some(GaplessListing::default());
    }
    let mut pages = Vec::new();
    // Only its files tell whether such a directory has a key after `start_after`.
    let starts_inside = |name| {
        let rest = start_after.and_then(|key| key.strip_prefix(&directory)?.strip_prefix(name));
        rest.is_some_and(|rest| !rest.starts_with(char::MAX))
    };
    let is_grouped = delimiter == Some("/")
        && !relative_prefix.contains('/')
        && !VIRTUAL_FILE_DIRECTORIES.into_iter().any(starts_inside);
    if is_grouped {
        // Only the directories' names are listed, which saves reading the table's history.
        let build_object =
            |directory| ListedObject::new(format!("{}/{directory}", caller.info.location), 0, 0);
        pages.push(Page {
            objects: VIRTUAL_FILE_DIRECTORIES.map(build_object).into(),
            last_key: None,
        });
    } else if VIRTUAL_FILE_DIRECTORIES.into_iter().any(overlaps) {
        let snapshot = match snapshot {
            Some(snapshot) => snapshot,
            None => *snapshot.insert(take_snapshot(caller).await?),
        };
        pages.push(list_virtual_files(caller, prefix, start_after, snapshot).await?);
    }
    let max_version = snapshot.map(|snapshot| snapshot.max_version);
    if overlaps(VERSIONS_DIRECTORY) {
        // Manifests are listed newest first.
        let newer_key = max_version
            .map(|version| get_manifest_key(&caller.info, Version(version.0.saturating_add(1))));
        let start_after = start_after.max(newer_key.as_deref());
        pages.push(
            list_manifests(caller, start_after, truncated_listing.as_mut(), &mut gapless_listing)
                .await?,
        );
    }
    if overlaps(TAGS_DIRECTORY) {
        pages.push(list_tags(caller, max_version).await?);
    }
    if !is_generated(relative_prefix) {
        pages.push(list_stored_objects(caller, prefix, start_after).await?);
    }
    let last_key = pages.iter().filter_map(|page| page.last_key.clone()).min();
    let mut objects: Vec<_> = pages.into_iter().flat_map(|page| page.objects).collect();
    objects.retain(|ListedObject { key, .. }| {
        key.starts_with(prefix)
            && start_after.is_none_or(|start| key.as_str() > start)
            && last_key.as_ref().is_none_or(|last| key <= last)
    });
    objects.sort_by(|left, right| left.key.cmp(&right.key));
    let mut listing =
        build_listing(Page { objects, last_key }, requested_prefix, delimiter, max_key_count);
    if listing.continuation_key.is_none() {
        let start_version =
            truncated_listing.as_mut().and_then(TruncatedListing::start_second_pass);
        listing.continuation_key =
            start_version.map(|version| get_manifest_key(&caller.info, version));
    }
    Ok(Listing { snapshot, truncated_listing, gapless_listing, ..listing })
}

async fn take_snapshot(caller: &Caller) -> Result<ListingSnapshot> {
    let max_version = match caller.read_current_info().await?.is_created {
        true => caller.services.tables.open_table(caller.info.id).await?.get_version(),
        false => Version(0),
    };
    Ok(ListingSnapshot { max_version, started_at_s: read_unix_time_ms() / 1000 })
}

async fn list_virtual_files(
    caller: &Caller,
    prefix: &str,
    start_after: Option<&str>,
    snapshot: ListingSnapshot,
) -> Result<Page> {
    if snapshot.max_version < Version::FIRST {
        return Ok(Page::default());
    }
    let files = VirtualFiles::load(&caller.services.files, caller.info.id, snapshot).await?;
    let objects = files.iter_files().map(|file| {
        ListedObject::new(
            format!("{}/{}", caller.info.location, file.path),
            file.size_bytes,
            file.modified_at_ms,
        )
    });
    let is_listed = |object: &ListedObject| {
        object.key.starts_with(prefix) && Some(object.key.as_str()) > start_after
    };
    let objects: Vec<_> = objects.filter(is_listed).take(MAX_PAGE_KEY_COUNT).collect();
    Ok(Page { last_key: objects.get(MAX_PAGE_KEY_COUNT - 1).map(|last| last.key.clone()), objects })
}

/// Groups keys by `delimiter`, omits an exported copy of a virtual file, and cuts the page at `max_key_count` entries.
fn build_listing(
    page: Page,
    prefix: &str,
    delimiter: Option<&str>,
    max_key_count: usize,
) -> Listing {
    let mut listing = Listing::default();
    let mut listed_through = String::new();
    for object in page.objects {
        if object.key <= listed_through {
            continue;
        }
        if listing.objects.len() + listing.common_prefixes.len() >= max_key_count {
            listing.continuation_key = Some(listed_through);
            return listing;
        }
        let group_end = delimiter.filter(|delimiter| !delimiter.is_empty()).and_then(|delimiter| {
            Some(prefix.len() + object.key[prefix.len()..].find(delimiter)? + delimiter.len())
        });
        match group_end {
            Some(end) => {
                listed_through = format!("{}{}", &object.key[..end], char::MAX);
                listing.common_prefixes.push(object.key[..end].to_owned());
            }
            None => {
                listed_through.clone_from(&object.key);
                listing.objects.push(object);
            }
        }
    }
    listing.continuation_key = page.last_key.map(|key| key.max(listed_through));
    listing
}

/// The store's objects in these directories are exports, which the gateway hides.
fn is_generated(relative_key: &str) -> bool {
    [VERSIONS_DIRECTORY, REFS_DIRECTORY].iter().any(|directory| relative_key.starts_with(directory))
}

async fn list_stored_objects(
    caller: &Caller,
    prefix: &str,
    start_after: Option<&str>,
) -> Result<Page> {
    let mut objects =
        caller.services.store.list_page(prefix, start_after, Priority::Demand).await?;
    let last_key = objects.last().map(|object| object.key.clone());
    objects.retain(|object| {
        strip_location(&caller.info.location, &object.key).is_ok_and(|key| !is_generated(key))
    });
    let objects = objects
        .into_iter()
        .map(|object| ListedObject::new(object.key, object.size_bytes, object.modified_at_ms));
    Ok(Page { objects: objects.collect(), last_key })
}

async fn list_tags(caller: &Caller, max_version: Option<Version>) -> Result<Page> {
    let info = caller.read_current_info().await?;
    let mut objects = Vec::new();
    let is_listed = |version| max_version.is_none_or(|max| version <= max);
    for (tag, _) in info.tags.iter().filter(|(_, version)| is_listed(**version)) {
        let file = find_tag_file(&caller.services.files, &info, tag).await?;
        objects.extend(file.filter(|file| is_listed(file.version)).map(|file| ListedObject {
            key: format!("{}/{TAGS_DIRECTORY}{tag}{TAG_SUFFIX}", info.location),
            size_bytes: file.encode_json().len() as u64,
            modified_at_ms: 0,
            tagged_version: Some(file.version),
        }));
    }
    Ok(Page { objects, last_key: None })
}

async fn list_manifests(
    caller: &Caller,
    start_after: Option<&str>,
    mut truncated_listing: Option<&mut TruncatedListing>,
    gapless_listing: &mut Option<GaplessListing>,
) -> Result<Page> {
    let Caller { services, info, .. } = caller;
    if !info.is_created && !caller.read_current_info().await?.is_created {
        return Ok(Page::default());
    }
    let table = services.tables.open_table(info.id).await?;
    // The first page came from the leader, and the head must include its versions.
    if start_after.is_some() && truncated_listing.is_some() {
        services.cluster.catalog.pass_read_barrier().await?;
    }
    let head_version = table.get_version();
    let directory = format!("{}/{VERSIONS_DIRECTORY}", info.location);
    let after = start_after.and_then(|key| find_last_listed_version(&directory, key));
    let handle = caller.handle.as_ref();
    let known_version = handle.and_then(|handle| handle.get_known_version());
    let count_newer_versions = |version: Option<Version>| {
        version.map_or(0, |version| head_version.0.saturating_sub(version.0))
    };
    if let (Some(handle), Some(truncated_listing), Some(after)) =
        (handle, &mut truncated_listing, after)
    {
        handle.continue_listing(truncated_listing, after, head_version);
    }
    let max_limit = match &truncated_listing {
        Some(truncated_listing) if !truncated_listing.is_started() => {
            truncated_listing.catch_up_version_count.min(MAX_PAGE_KEY_COUNT as u64)
        }
        Some(TruncatedListing { known_version, is_second_pass: false, .. })
            if let Some(after) = after.filter(|after| after > known_version) =>
        {
            after.0 - known_version.0
        }
        _ => MAX_PAGE_KEY_COUNT as u64,
    };
    let limit = count_newer_versions(after.or(known_version)).min(max_limit);
    let memory_bytes =
        services.runtime.memory.get_max_bytes(MemoryClass::Request) / GENERATION_MEMORY_DIVISOR;
    let manifest_bytes = estimate_manifest_memory_bytes(&table.get_head()).max(1);
    let concurrency = (memory_bytes / manifest_bytes).clamp(1, GENERATION_CONCURRENCY);
    let limit = limit + MIN_VERSION_PAGE_KEY_COUNT.min(concurrency as u64);
    let limit = (limit as usize).min(VersionRange::MAX_LIMIT);
    let range = VersionRange { after, limit, is_descending: true };
    let mut versions = services.cluster.catalog.list_versions(info.id, range).await?;
    let mut last_version = versions.get(limit - 1).map(|last| last.version);
    if let (Some(handle), Some(listing)) = (handle, gapless_listing.as_mut()) {
        let version_count = listing.count_consecutive_versions(after, &versions);
        if after.is_none() {
            handle.record_first_page(*listing);
        }
        if let (0, Some(after), Some(truncated_listing)) =
            (version_count, after, &truncated_listing)
            && handle.has_uncommitted_uploads()
        {
            check_recovery_gap(&table.get_head(), truncated_listing.known_version, after)?;
        }
        match version_count {
            0 => gapless_listing.take().into_iter().for_each(|it| handle.record_passed_gap(it)),
            _ => {
                versions.truncate(version_count);
                last_version = versions.last().map(|last| last.version);
                last_version.take_if(|last| *last == Version::FIRST);
            }
        }
    }
    if let Some(truncated_listing) =
        truncated_listing.filter(|truncated_listing| truncated_listing.is_started())
    {
        let head = services.tables.get_table_state(&table, truncated_listing.head_version).await?;
        truncated_listing.mark_index_upkeep(&services.tables, info.id, &mut versions).await?;
        truncated_listing.filter_versions(&mut versions, &head);
        last_version.take_if(|last| {
            truncated_listing.is_second_pass && *last <= truncated_listing.known_version
        });
    }
    if versions.len() > MAX_PAGE_KEY_COUNT {
        versions.truncate(MAX_PAGE_KEY_COUNT);
        last_version = versions.last().map(|last| last.version);
    }
    let last_key = last_version.map(|version| get_manifest_key(info, version));
    let objects = stream::iter(versions).map(|version| async move {
        let VersionInfo { version, timestamp_ms, .. } = version;
        match get_manifest(&services.files, info.id, version).await {
            // It has expired since it was listed.
            Err(error) if error.kind == ErrorKind::VersionNotFound => Ok(None),
            manifest => manifest.map(|manifest| {
                Some(ListedObject::new(
                    get_manifest_key(info, version),
                    manifest.len() as u64,
                    timestamp_ms,
                ))
            }),
        }
    });
    let objects: Vec<_> = objects.buffered(concurrency).try_collect().await?;
    // Lance would take an older, tagged version for the latest, or find no table.
    ensure!(
        after.is_some() || objects.first() != Some(&None),
        Unavailable,
        "the newest version has been replaced and has expired during the listing"
    );
    if let Some(handle) = handle.filter(|_| objects.contains(&None)) {
        gapless_listing.take().into_iter().for_each(|it| handle.record_passed_gap(it));
    }
    Ok(Page { objects: objects.into_iter().flatten().collect(), last_key })
}

/// The lowest version whose manifest's key is at most `start_after`. Keys sort newest first.
fn find_last_listed_version(directory: &str, start_after: &str) -> Option<Version> {
    let is_listed = |version| {
        format!("{directory}{}", format_manifest_name(Version(version))).as_str() <= start_after
    };
    let (mut low, mut high) = (0, u64::MAX);
    if !is_listed(high) {
        return None;
    }
    while low < high {
        let middle = low.midpoint(high);
        (low, high) = if is_listed(middle) { (low, middle) } else { (middle + 1, high) };
    }
    Some(Version(low))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_start_key_maps_to_the_versions_after_it() {
        let key = format!("t/{}", format_manifest_name(Version(7)));
        assert_eq!(find_last_listed_version("t/", &key), Some(Version(7)));
        assert_eq!(find_last_listed_version("t/", &key[..key.len() - 1]), Some(Version(8)));
        assert_eq!(find_last_listed_version("t/", "s"), None);
        assert_eq!(find_last_listed_version("t/", "u"), Some(Version(0)));
    }

    #[test]
    fn continuation_skips_the_rest_of_a_common_prefix() {
        let build_object = |key: &str| ListedObject::new(key.into(), 0, 0);
        let objects = ["t/a", "t/b/1", "t/b/2", "t/c"].map(build_object).into();
        let listing = build_listing(Page { objects, last_key: None }, "t/", Some("/"), 2);
        assert_eq!(listing.objects, [build_object("t/a")]);
        assert_eq!(listing.common_prefixes, ["t/b/"]);
        assert!(("t/b/9".."t/c").contains(&listing.continuation_key.unwrap().as_str()));
    }
}

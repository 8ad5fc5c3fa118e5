//! Moves the base version of a write past changes to columns that it does not write.
//!
//! The catalog lets every schema change conflict, because it does not know the columns of a write.

use pennon_core::{Error, ErrorKind, Result, Version};
use pennon_lance::is_unrelated_schema_change;

use super::{commit::Write, input::Input, memory::run_step, staging::FileStager};

/// Each costs the replay of its parent's state.
const MAX_SKIPPED_VERSION_COUNT: usize = 64;

impl Write<'_> {
    /// A later base version that is equivalent for `input`, if only unrelated schema changes caused
    /// `conflict`. Fails if another commit has written one of the keys.
    pub(super) async fn find_equivalent_base_version(
        &self,
        conflict: &Error,
        input: &mut Input,
    ) -> Result<Option<Version>> {
        let names_no_row =
            conflict.conflict.as_ref().is_some_and(|it| it.key.is_none() && it.row_id.is_none());
        let Some(base_version) = self.options.base_version else { return Ok(None) };
        if !names_no_row || input.is_consumed() || !input.is_received() {
            return Ok(None);
        }
        self.pass_read_barrier().await?;
        let (history, input_schema) = (self.table.get_history(), input.decode_schema()?);
        let find_versions = async move {
            let mut versions = Vec::new();
            for delta in history.iter_deltas_after(base_version).filter(|it| it.is_table_level()) {
                let Some(parent) = history.get_state(Version(delta.version.0 - 1)) else {
                    return Ok(None);
                };
                if versions.len() == MAX_SKIPPED_VERSION_COUNT
                    || !is_unrelated_schema_change(&parent, &delta.change, &input_schema)?
                {
                    return Ok(None);
                }
                versions.push(delta.version);
            }
            Ok((!versions.is_empty()).then_some((history, versions)))
        };
        let Some((history, versions)) = self.writer.runtime.background.run(find_versions).await?
        else {
            return Ok(None);
        };
        let schemas = self.table.get_schema(&history.get_head().definition)?;
        if schemas.definition.primary_key.is_some() {
            let info = self.writer.cluster.get_table_info(self.options.table_id).await?;
            let stager = FileStager {
                writer: self.writer,
                info: &info,
                schemas: &schemas,
                is_single_segment: false,
                is_append: false,
            };
            let mut memory = self.writer.create_memory(0);
            let segments = input.get_segments();
            let keys = run_step!(memory, stager.read_keys(segments, &mut memory))?;
            match history.check_conflicts_except(base_version, &keys, &[], &versions) {
                // This node has truncated commits that may conflict.
                Err(error) if error.kind == ErrorKind::Expired => return Ok(None),
                result => result?,
            }
        }
        Ok(versions.last().copied())
    }
}

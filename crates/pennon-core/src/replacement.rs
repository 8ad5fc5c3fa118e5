//! Operations on a table's name, which an overwrite can give to another table at any time.

use crate::{ErrorKind, Result, TableId, error};

const MAX_ATTEMPT_COUNT: usize = 16;

/// Calls `run` with `table`. If that table is not found, and `resolve_name` returns another, calls
/// it with that one. `resolve_name` must be linearizable.
pub async fn follow_table_name<Table, T, Resolve, Run>(
    mut table: Table,
    resolve_name: impl Fn() -> Resolve,
    get_id: impl Fn(&Table) -> TableId,
    run: impl Fn(Table) -> Run,
) -> Result<T>
where
    Resolve: Future<Output = Result<Table>>,
    Run: Future<Output = Result<T>>,
{
    for _ in 0..MAX_ATTEMPT_COUNT {
        let table_id = get_id(&table);
        let error = match run(table).await {
            Err(error) if error.kind == ErrorKind::TableNotFound => error,
            result => return result,
        };
        table = resolve_name().await?;
        if get_id(&table) == table_id {
            return Err(error);
        }
    }
    Err(error!(Unavailable, "the table was replaced {MAX_ATTEMPT_COUNT} times during the request"))
}

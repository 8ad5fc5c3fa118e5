"""A blob column is dropped with pylance, and the table is registered and purged. Lance stores large blobs
in `data/<file name>/<id>.blob`, and the purge keeps them.

The case also checks that an unknown object among the data files fails the purge until it is removed.
With --control the values are in an ordinary binary column.
"""

import lance
import pyarrow as pa
from support.deployment import create_s3_client
from support.harness import IS_CONTROL, attempt, finish, format_result
from support.purges import SearchableDeployment, create_secret

import pennon

URI, UNKNOWN_KEY = "s3://pennon/old/t.lance", "old/t.lance/data/rows.parquet"

with SearchableDeployment(voter_count=1, cache_count=1) as deployment:
    secret, client = create_secret(), create_s3_client(deployment.store)
    values = [secret.encode() * count for count in (100, 20_000, 400_000)]
    field = pa.field("photo", pa.large_binary()) if IS_CONTROL else lance.blob_field("photo")
    column = pa.array(values, field.type) if IS_CONTROL else lance.blob_array(values)
    schema = pa.schema([pa.field("id", pa.int64()), field])
    data, options = pa.table([[1, 2, 3], column], schema=schema), deployment.get_storage_options()
    dataset = lance.write_dataset(data, URI, storage_options=options, data_storage_version="2.2")
    dataset.drop_columns(["photo"])
    client.put_object(Bucket="pennon", Key=UNKNOWN_KEY, Body=secret.encode())
    table = deployment.connect().register_table("t", URI, primary_key="id")
    refusal, _ = attempt(table.purge)
    copies = deployment.find_copies(secret)
    client.delete_object(Bucket="pennon", Key=UNKNOWN_KEY)
    table.purge()
is_refused = isinstance(refusal, pennon.InvalidInputError) and UNKNOWN_KEY in str(refusal)
finish(
    is_refused and copies == [UNKNOWN_KEY],
    "the purge erases the dropped values, and names the unknown object",
    f"{format_result(refusal)}; copies: {copies}",
)

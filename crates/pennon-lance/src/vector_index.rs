//! Reads the segments of Lance's IVF_FLAT and IVF_SQ indexes.
//!
//! `index.idx` has the type and the centroids. `auxiliary.idx` has a row id and a vector for each
//! entry, sorted by partition. The messages here are the used fields of those in `lance-index`.

use std::{ops::Range, sync::Arc};

use arrow::{
    array::{Array, ArrayData, ArrayRef, AsArray, make_array},
    buffer::Buffer,
    compute::concat_batches,
    datatypes::{DataType, Schema, UInt64Type},
};
use bytes::Bytes;
use futures::TryStreamExt;
use lance_core::datatypes::parse_field_path;
use lance_encoding::decoder::FilterExpression;
use lance_file::reader::FileReader;
use lance_io::ReadBatchParams;
use lance_table::system_index::frag_reuse::FRAG_REUSE_INDEX_NAME;
use pennon_core::{DataFile, Index, Result, TableState, ensure, error};
use prost::Message;
use serde::{Deserialize, de::DeserializeOwned};

use crate::{
    FileSource, TableSchema,
    error::Context,
    index::decode_index_message,
    index_summary::{list_requests, may_have_requests},
    source::FragmentStore,
};

const METRIC_NAMES: [&str; 4] = ["l2", "cosine", "dot", "hamming"];

#[derive(Message)]
struct VectorIndexDetails {
    #[prost(int32, tag = "1")]
    metric_type: i32,
    #[prost(bytes = "vec", optional, tag = "3")]
    hnsw_parameters: Option<Vec<u8>>,
    #[prost(bytes = "vec", optional, tag = "4")]
    product_quantization: Option<Vec<u8>>,
    #[prost(bytes = "vec", optional, tag = "6")]
    rabit_quantization: Option<Vec<u8>>,
}

#[derive(Message)]
struct Ivf {
    #[prost(uint64, repeated, tag = "2")]
    offsets: Vec<u64>,
    #[prost(uint32, repeated, tag = "3")]
    lengths: Vec<u32>,
    #[prost(message, optional, tag = "4")]
    centroids: Option<Tensor>,
}

#[derive(Message)]
struct Tensor {
    #[prost(int32, tag = "1")]
    data_type: i32,
    #[prost(bytes = "bytes", tag = "3")]
    data: Bytes,
}

#[derive(Deserialize)]
struct IndexHeader {
    r#type: String,
    distance_type: String,
}

#[derive(Deserialize)]
struct QuantizerMetadata {
    num_bits: u16,
    bounds: Range<f64>,
}

/// What a table version says about one segment of a vector index.
pub struct VectorSegment<'a> {
    pub index: &'a Index,
    /// Older versions of Lance record it only in the files.
    pub metric: Option<&'static str>,
    /// Whether it may be IVF_FLAT or IVF_SQ, records its coverage, and has the row ids of the version.
    pub may_be_scannable: bool,
}

/// The segments on the top-level column at `column_index` of `schema`, which is that of `state`.
pub fn list_vector_segments<'a>(
    state: &'a TableState,
    schema: &TableSchema,
    column_index: usize,
) -> Result<Vec<VectorSegment<'a>>> {
    let field_id = schema.manifest.schema.fields[column_index].id;
    let has_deferred_remap = state.indices.iter().any(|index| index.name == FRAG_REUSE_INDEX_NAME);
    let mut segments = Vec::new();
    for index in state.indices.iter() {
        let message = decode_index_message(index)?;
        let details = message.index_details.as_ref();
        if message.fields.first() != Some(&field_id)
            || details.is_some_and(|details| !details.type_url.ends_with(".VectorIndexDetails"))
        {
            continue;
        }
        let details = (details.filter(|details| !details.value.is_empty()))
            .and_then(|details| VectorIndexDetails::decode(details.value.as_slice()).ok());
        let metric =
            details.as_ref().and_then(|it| METRIC_NAMES.get(it.metric_type as usize).copied());
        let other_type = details.and_then(|it| {
            it.hnsw_parameters.or(it.product_quantization).or(it.rabit_quantization)
        });
        let may_be_scannable = other_type.is_none()
            && index.fragment_ids.is_some()
            && match state.definition.has_stable_row_ids {
                true => !index.stores_row_addresses,
                false => !has_deferred_remap,
            };
        segments.push(VectorSegment { index, metric, may_be_scannable });
    }
    Ok(segments)
}

/// The name and the metric of each vector index that is requested for the top-level column `column_name`,
/// and is not built yet. A rebuild keeps the metric of its segments, and is left out. So is a request that
/// cannot be built on floats of `dimension`.
pub fn list_requested_metrics(
    state: &TableState,
    column_name: &str,
    dimension: usize,
) -> Result<Vec<(String, String)>> {
    if !may_have_requests(&state.definition) {
        return Ok(Vec::new());
    }
    let requests = list_requests(&state.definition)?.into_iter().filter(|(_, request)| {
        let options = &request.vector_options;
        let sub_vector_count =
            options.num_sub_vectors.filter(|_| request.index_type.ends_with("_PQ"));
        request.is_vector_index()
            && !request.is_rebuild
            && options.metric.as_deref() != Some("hamming")
            && sub_vector_count.is_none_or(|count| dimension.is_multiple_of(count as usize))
            && parse_field_path(&request.column).is_ok_and(|path| path == [column_name])
    });
    Ok(requests
        .map(|(name, request)| (name, request.vector_options.metric.unwrap_or_else(|| "l2".into())))
        .collect())
}

pub struct IvfModel {
    pub metric: String,
    /// `None` unless the type is IVF_FLAT or IVF_SQ, and the entries have no other column.
    pub partitions: Option<IvfPartitions>,
}

pub struct IvfPartitions {
    /// The floats of each centroid in turn.
    pub centroids: ArrayRef,
    /// The entries of each partition.
    pub entry_ranges: Vec<Range<u32>>,
    pub entry_count: u32,
    /// The values that the codes of IVF_SQ span.
    pub quantizer_bounds: Option<Range<f64>>,
}

/// The files of one segment, whose vectors have `dimension`.
pub struct IvfFiles {
    pub model_file: DataFile,
    pub entry_file: DataFile,
    pub dimension: usize,
    pub source: Arc<dyn FileSource>,
}

impl IvfFiles {
    pub const MODEL_FILE_NAME: &str = "index.idx";
    pub const ENTRY_FILE_NAME: &str = "auxiliary.idx";

    fn open_store(&self, file: &DataFile) -> FragmentStore {
        FragmentStore::new(std::slice::from_ref(file), self.source.clone())
    }

    /// The schema, the row count and the IVF message of `file`.
    async fn read_header(&self, file: &DataFile) -> Result<(Schema, u64, Ivf)> {
        let read_header = async |reader: FileReader| {
            let schema = Schema::from(reader.schema().as_ref());
            let buffer_index = schema.metadata().get("lance:ivf").and_then(|it| it.parse().ok());
            let buffer = match buffer_index {
                Some(index) => reader.read_global_buffer(index).await?,
                None => Bytes::new(),
            };
            Ok((schema, reader.num_rows(), Ivf::decode(buffer)?))
        };
        self.open_store(file).run_file_operation(read_header).await
    }

    pub async fn read_model(&self) -> Result<IvfModel> {
        let ((model_schema, _, model), (entry_schema, entry_count, layout)) = tokio::try_join!(
            self.read_header(&self.model_file),
            self.read_header(&self.entry_file)
        )?;
        let header: IndexHeader = parse_metadata(&model_schema, "lance:index")?;
        let quantizer = match header.r#type.as_str() {
            "IVF_SQ" => {
                let [text]: [String; 1] = parse_metadata(&entry_schema, "storage_metadata")?;
                Some(
                    serde_json::from_str::<QuantizerMetadata>(&text)
                        .or_internal("cannot parse the quantizer")?,
                )
            }
            "IVF_FLAT" => None,
            _ => return Ok(IvfModel { metric: header.distance_type, partitions: None }),
        };
        let has_supported_entries = matches!(
            &entry_schema.fields()[..],
            [row_ids, vectors] if *row_ids.data_type() == DataType::UInt64 && matches!(
                vectors.data_type(),
                DataType::FixedSizeList(element, size) if *size as usize == self.dimension && match &quantizer {
                    Some(quantizer) => quantizer.num_bits == 8 && *element.data_type() == DataType::UInt8,
                    None => element.data_type().is_floating(),
                }
            )
        );
        let centroids = model.centroids.and_then(convert_tensor).filter(|_| has_supported_entries);
        let (Some(centroids), Ok(entry_count)) = (centroids, u32::try_from(entry_count)) else {
            return Ok(IvfModel { metric: header.distance_type, partitions: None });
        };
        let build_range = |(offset, length): (&u64, &u32)| {
            let start = u32::try_from(*offset).ok()?;
            Some(start..start.checked_add(*length).filter(|end| *end <= entry_count)?)
        };
        let entry_ranges: Vec<_> =
            layout.offsets.iter().zip(&layout.lengths).map_while(build_range).collect();
        ensure!(
            !entry_ranges.is_empty()
                && centroids.len() == entry_ranges.len() * self.dimension
                && entry_ranges.iter().map(|range| range.len()).sum::<usize>()
                    == entry_count as usize,
            Internal,
            "the partitions of the index do not match its {} centroid values and {entry_count} entries",
            centroids.len()
        );
        let quantizer_bounds = quantizer.map(|quantizer| quantizer.bounds);
        let partitions = IvfPartitions { centroids, entry_ranges, entry_count, quantizer_bounds };
        Ok(IvfModel { metric: header.distance_type, partitions: Some(partitions) })
    }

    /// The row ids of `entries`, and their floats or codes. The model must have partitions.
    pub async fn read_entries(&self, entries: Range<u32>) -> Result<(Vec<u64>, ArrayRef)> {
        let entry_count = entries.len();
        let read_batch = async |reader: FileReader| {
            let range = ReadBatchParams::Range(entries.start as usize..entries.end as usize);
            let stream = reader
                .read_stream(range, entry_count as u32, 1, FilterExpression::no_filter())
                .await?;
            let schema = stream.schema();
            Ok(concat_batches(&schema, &stream.try_collect::<Vec<_>>().await?)?)
        };
        let batch = self.open_store(&self.entry_file).run_file_operation(read_batch).await?;
        ensure!(
            batch.num_rows() == entry_count,
            Internal,
            "the index has {} of the entries {entries:?}",
            batch.num_rows()
        );
        let row_ids = batch.column(0).as_primitive::<UInt64Type>().values().to_vec();
        Ok((row_ids, batch.column(1).as_fixed_size_list().values().clone()))
    }
}

fn parse_metadata<T: DeserializeOwned>(schema: &Schema, key: &str) -> Result<T> {
    let text =
        schema.metadata().get(key).ok_or_else(|| error!(Internal, "the index has no {key}"))?;
    serde_json::from_str(text).or_internal("cannot parse the metadata of the index")
}

/// `None` for an element type that is not an Arrow float.
fn convert_tensor(tensor: Tensor) -> Option<ArrayRef> {
    let data_type = match tensor.data_type {
        1 => DataType::Float16,
        2 => DataType::Float32,
        3 => DataType::Float64,
        _ => return None,
    };
    let length = tensor.data.len() / data_type.primitive_width()?;
    let builder =
        ArrayData::builder(data_type).len(length).add_buffer(Buffer::from_slice_ref(&tensor.data));
    builder.build().ok().map(make_array)
}

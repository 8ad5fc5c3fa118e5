//! Builds the rows of a schema from stored rows that have other columns, without decoding values.

use pennon_core::{Result, error};
use smallvec::SmallVec;

use crate::{
    RowCodec,
    layout::{Layout, NULL_LENGTH, Shape},
};

/// Where a column, a struct's child or a list's element gets its slot. `index` counts the stored
/// columns of all groups, or the children of the stored parent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SlotSource {
    Null,
    Copied {
        index: usize,
    },
    /// A struct or a list whose children differ from the stored ones.
    Rebuilt {
        index: usize,
        children: Vec<SlotSource>,
    },
}

/// A stored slot with its prefix.
type Slots<'a> = SmallVec<[(&'a Layout, &'a [u8]); 16]>;

#[derive(Debug)]
pub struct RowAssembler {
    stored_groups: Vec<Vec<Layout>>,
    columns: Vec<Layout>,
    sources: Vec<SlotSource>,
}

impl RowAssembler {
    /// `sources` has one entry for each column of `output`. A copied slot must have the same type.
    pub fn new<'a>(
        output: &RowCodec,
        stored_groups: impl Iterator<Item = &'a RowCodec>,
        sources: Vec<SlotSource>,
    ) -> Self {
        let stored_groups = stored_groups.map(|codec| codec.columns.clone()).collect();
        Self { stored_groups, columns: output.columns.clone(), sources }
    }

    /// Appends one row to `output`. `records` has its stored row of each group.
    pub fn assemble_row(&self, records: &[impl AsRef<[u8]>], output: &mut Vec<u8>) -> Result<()> {
        let mut slots = Slots::new();
        let mut groups = self.stored_groups.iter().zip(records);
        groups
            .try_for_each(|(layouts, record)| split_slots(layouts, record.as_ref(), &mut slots))
            .and_then(|()| write_slots(&self.columns, &self.sources, &slots, output))
            .ok_or_else(|| error!(Internal, "a cached row does not have the columns of its group"))
    }
}

/// `None` unless `input` is exactly one slot for each of `layouts`.
fn split_slots<'a>(
    layouts: &'a [Layout],
    mut input: &'a [u8],
    slots: &mut Slots<'a>,
) -> Option<()> {
    for layout in layouts {
        slots.push((layout, take_slot(layout, &mut input)?));
    }
    input.is_empty().then_some(())
}

fn take_slot<'a>(layout: &Layout, input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let start = *input;
    layout.split_slot(input)?;
    Some(&start[..start.len() - input.len()])
}

fn write_slots(
    layouts: &[Layout],
    sources: &[SlotSource],
    slots: &[(&Layout, &[u8])],
    output: &mut Vec<u8>,
) -> Option<()> {
    for (layout, source) in layouts.iter().zip(sources) {
        match source {
            SlotSource::Null => write_null(layout, output),
            SlotSource::Copied { index } => output.extend_from_slice(slots.get(*index)?.1),
            SlotSource::Rebuilt { index, children } => {
                let &(stored_layout, mut slot) = slots.get(*index)?;
                match stored_layout.split_slot(&mut slot)? {
                    Some(value) => write_nested(layout, children, stored_layout, value, output)?,
                    None => write_null(layout, output),
                }
            }
        }
    }
    Some(())
}

fn write_null(layout: &Layout, output: &mut Vec<u8>) {
    match layout.shape {
        Shape::Fixed { .. } => output.push(0),
        _ => output.extend_from_slice(&NULL_LENGTH.to_le_bytes()),
    }
}

fn write_nested(
    layout: &Layout,
    sources: &[SlotSource],
    stored_layout: &Layout,
    mut value: &[u8],
    output: &mut Vec<u8>,
) -> Option<()> {
    let start = output.len();
    output.extend_from_slice(&[0; 4]);
    match (&layout.shape, &stored_layout.shape) {
        (Shape::Struct { children }, Shape::Struct { children: stored_children }) => {
            let mut slots = Slots::new();
            split_slots(stored_children, value, &mut slots)?;
            write_slots(children, sources, &slots, output)?;
        }
        (Shape::List { element, fixed_size }, Shape::List { element: stored_element, .. }) => {
            if fixed_size.is_none() {
                output.extend_from_slice(value.split_off(..size_of::<u32>())?);
            }
            // An element that is rebuilt is nested too, so it is a slot.
            while !value.is_empty() {
                let slot = (&**stored_element, take_slot(stored_element, &mut value)?);
                write_slots(std::slice::from_ref(element), sources, &[slot], output)?;
            }
        }
        _ => return None,
    }
    let length = u32::try_from(output.len() - start - 4).ok()?;
    output[start..start + 4].copy_from_slice(&length.to_le_bytes());
    Some(())
}

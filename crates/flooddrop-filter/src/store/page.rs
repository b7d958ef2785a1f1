//! A page of rows that snapshots share, and that the writer extends in place.
//!
//! Each cell of a page is written at most once, by the handle that claims it. A handle reads only
//! the cells in its own `live_set`, which were written before it had that bit. No cell is therefore
//! read while it is written, and neither side waits.

#![expect(
    unsafe_code,
    reason = "workers read some rows of a page with vector loads while the writer fills others"
)]

use std::cell::UnsafeCell;
use std::hint::select_unpredictable;
use std::mem::{MaybeUninit, offset_of};
use std::ptr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use flooddrop_core::RuleId;

use super::{CompiledRule, Row};
use crate::cow_vec::SharedElement;
use crate::pattern::{Extension, PackedPattern};
use crate::simd::{prefetch_elements, prefetch_line};

/// One for each bit of a [`CellSet`]. Replacing a live row copies the page: 2.4 kB.
pub(crate) const PAGE_LENGTH: usize = CellSet::BITS as usize;

/// A bit for each index of a page.
pub(crate) type CellSet = u32;

struct Cells<T>([UnsafeCell<T>; PAGE_LENGTH]);

// SAFETY: `PageHandle` never lets a write of a cell overlap another access of it.
unsafe impl<T: Send + Sync> Sync for Cells<T> {}

/// A [`RuleId`] in 9 bytes instead of 16.
#[derive(Clone, Copy)]
struct PackedId {
    number: [u8; 8],
    is_local: bool,
}

/// Only the claimed cells are initialized.
struct Page {
    rows: Cells<MaybeUninit<Row>>,
    ids: Cells<MaybeUninit<PackedId>>,
    /// The cells that some handle has written or is writing.
    claimed_set: AtomicU32,
}

fn allocate_page() -> Arc<Page> {
    let mut page = Arc::<Page>::new_uninit();
    let pointer = Arc::get_mut(&mut page)
        .expect("the page is new")
        .as_mut_ptr();
    // SAFETY: `claimed_set` is the only field that needs a value.
    unsafe {
        (&raw mut (*pointer).claimed_set).write(AtomicU32::new(0));
        page.assume_init()
    }
}

#[derive(Default)]
#[repr(align(64))]
struct ExtensionLine(Option<Extension>);

/// One snapshot's view of a page.
#[derive(Clone, Default)]
pub(super) struct PageHandle {
    /// `None` if no row is live.
    page: Option<Arc<Page>>,
    /// `None` until a row needs an extension. Only handles of the same `page` share it.
    extensions: Option<Arc<Cells<ExtensionLine>>>,
    live_set: CellSet,
}

impl PageHandle {
    pub(super) const fn get_live_set(&self) -> CellSet {
        self.live_set
    }

    pub(super) const fn has_extensions(&self) -> bool {
        self.extensions.is_some()
    }

    #[inline(always)]
    const fn is_live(&self, index: usize) -> bool {
        self.live_set >> index & 1 == 1
    }

    #[inline(always)]
    fn read_cell<'a, T>(&self, cells: &'a Cells<T>, index: usize) -> Option<&'a T> {
        // SAFETY: a live cell was written before this handle had its bit, and stays claimed.
        (self.is_live(index)).then(|| unsafe { &*cells.0[index].get() })
    }

    #[inline(always)]
    fn read_value<'a, T>(&self, cells: &'a Cells<MaybeUninit<T>>, index: usize) -> Option<&'a T> {
        // SAFETY: a live cell has been written.
        Some(unsafe { self.read_cell(cells, index)?.assume_init_ref() })
    }

    #[inline(always)]
    pub(super) fn get_row(&self, index: usize) -> Option<&Row> {
        self.read_value(&self.page.as_ref()?.rows, index)
    }

    /// # Safety
    ///
    /// The cell at `index` must be live.
    #[inline(always)]
    pub(super) unsafe fn get_row_unchecked(&self, index: usize) -> &Row {
        debug_assert!(self.is_live(index), "cell {index} is vacant");
        // SAFETY: a handle with a live cell has a page, and that cell is never written again.
        unsafe { (*self.page.as_ref().unwrap_unchecked().rows.0[index].get()).assume_init_ref() }
    }

    #[inline(always)]
    pub(super) fn get_extension(&self, index: usize) -> Option<&Extension> {
        self.read_cell(self.extensions.as_ref()?, index)?.0.as_ref()
    }

    pub(super) fn get_id(&self, index: usize) -> Option<RuleId> {
        let id = self.read_value(&self.page.as_ref()?.ids, index)?;
        let number = u64::from_ne_bytes(id.number);
        Some(if id.is_local {
            RuleId::Local(number)
        } else {
            RuleId::Global(number)
        })
    }

    #[inline]
    fn load_extension(&self, index: usize, row: &Row) -> Option<Extension> {
        row.head
            .has_extension()
            .then(|| self.get_extension(index))?
            .cloned()
    }

    #[inline]
    pub(super) fn load_rule(&self, index: usize) -> Option<CompiledRule> {
        let row = self.get_row(index)?;
        Some(CompiledRule {
            rank: row.rank,
            generation: row.generation,
            pattern: PackedPattern {
                head: row.head,
                extension: self.load_extension(index, row),
            },
            id: self.get_id(index)?,
        })
    }

    #[inline(always)]
    pub(super) fn prefetch_row(&self, index: usize, needs_extension: bool) {
        // A prefetch accepts any address, so these are computed without a branch.
        let page = self.page.as_ref().map_or(ptr::null(), Arc::as_ptr);
        let row = page.wrapping_byte_add(offset_of!(Page, rows) + index * size_of::<Row>());
        prefetch_line(row);
        let lines = self.extensions.as_ref().map_or(ptr::null(), Arc::as_ptr);
        let line = lines.cast::<ExtensionLine>().wrapping_add(index);
        prefetch_line(select_unpredictable(needs_extension, line, row.cast()));
    }

    pub(super) fn prefetch_id(&self, index: usize) {
        if let Some(page) = &self.page {
            prefetch_line(page.ids.0[index].get());
        }
    }

    pub(super) fn remove_rule(&mut self, index: usize) {
        self.live_set &= !(1 << index);
        if self.live_set == 0 {
            *self = Self::default();
        }
    }

    /// Writes `rule` at `index`. If that cell has been used, this handle first gets a copy of the
    /// page, in which all vacant cells are unused.
    pub(super) fn write_rule(&mut self, index: usize, rule: CompiledRule) {
        self.live_set &= !(1 << index);
        if !self.try_claim_cells(1 << index) {
            self.release_vacant_cells();
            assert!(self.try_claim_cells(1 << index), "cell {index} is vacant");
        }
        let row = Row {
            rank: rule.rank,
            generation: rule.generation,
            head: rule.pattern.head,
        };
        let id = PackedId {
            number: rule.id.number().to_ne_bytes(),
            is_local: rule.id.is_local(),
        };
        // SAFETY: the cell was claimed above.
        unsafe { self.fill_cell(index, &row, id, rule.pattern.extension) };
    }

    fn try_claim_cells(&self, cells: CellSet) -> bool {
        let claim = |page: &Arc<Page>| page.claimed_set.fetch_or(cells, Relaxed) & cells == 0;
        self.page.as_ref().is_some_and(claim)
    }

    /// # Safety
    ///
    /// This handle must have claimed the cell at `index`, and not have filled it since.
    #[inline]
    unsafe fn fill_cell(
        &mut self,
        index: usize,
        row: &Row,
        id: PackedId,
        extension: Option<Extension>,
    ) {
        let page = self.page.as_ref().expect("a claimed cell has a page");
        // SAFETY: no handle has a cell in its `live_set` between its claim and this write.
        unsafe {
            (*page.rows.0[index].get()).write(*row);
            (*page.ids.0[index].get()).write(id);
            if extension.is_some() {
                let allocate_cells = || Arc::new(Cells(Default::default()));
                *self.extensions.get_or_insert_with(allocate_cells).0[index].get() =
                    ExtensionLine(extension);
            }
        }
        self.live_set |= 1 << index;
    }

    /// Gives this handle a page that no other has, in which only its live cells are claimed.
    fn release_vacant_cells(&mut self) {
        if (self.extensions.as_mut()).is_none_or(|cells| Arc::get_mut(cells).is_some())
            && let Some(page) = self.page.as_mut().and_then(Arc::get_mut)
        {
            *page.claimed_set.get_mut() = self.live_set;
            return;
        }
        let source = std::mem::take(self);
        self.page = Some(allocate_page());
        assert!(self.try_claim_cells(source.live_set), "the page is new");
        let Some(page) = &source.page else {
            return;
        };
        prefetch_elements(Arc::as_ptr(page), 1);
        for index in 0..PAGE_LENGTH {
            if let Some((row, id)) = source
                .get_row(index)
                .zip(source.read_value(&page.ids, index))
            {
                // SAFETY: the cell was claimed above.
                unsafe { self.fill_cell(index, row, *id, source.load_extension(index, row)) };
            }
        }
    }

    /// Returns the cells whose rules may differ between the two handles.
    pub(super) fn find_differences(&self, other: &Self) -> CellSet {
        if is_same_allocation(self.page.as_ref(), other.page.as_ref()) {
            self.live_set ^ other.live_set
        } else {
            self.live_set | other.live_set
        }
    }
}

fn is_same_allocation<T>(left: Option<&Arc<T>>, right: Option<&Arc<T>>) -> bool {
    left.map(Arc::as_ptr) == right.map(Arc::as_ptr)
}

impl SharedElement for PageHandle {
    fn copy_from(&mut self, source: &Self) {
        if !is_same_allocation(self.page.as_ref(), source.page.as_ref()) {
            self.page.clone_from(&source.page);
        }
        if !is_same_allocation(self.extensions.as_ref(), source.extensions.as_ref()) {
            self.extensions.clone_from(&source.extensions);
        }
        self.live_set = source.live_set;
    }
}

//! A vector of handles to memory that several snapshots share.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const GROUP_LENGTH: usize = 16;

/// Returns a number that no other call in this process returns.
pub(crate) fn generate_version() -> u64 {
    /// A locked instruction waits for the cache misses of earlier stores, so threads take ranges.
    const RANGE_LENGTH: u64 = 1 << 10;
    static NEXT_RANGE_START: AtomicU64 = AtomicU64::new(RANGE_LENGTH);
    thread_local! {
        static NEXT_VERSION: Cell<u64> = const { Cell::new(0) };
    }
    let mut version = NEXT_VERSION.get();
    if version.is_multiple_of(RANGE_LENGTH) {
        version = NEXT_RANGE_START.fetch_add(RANGE_LENGTH, Relaxed);
    }
    NEXT_VERSION.set(version + 1);
    version
}

/// A handle whose clones share their memory.
pub(crate) trait SharedElement: Clone {
    /// Like `clone_from`, but accesses no reference count of memory that the two already share.
    fn copy_from(&mut self, source: &Self);
}

/// A copy-on-write vector. An outdated clone catches up in time proportional to the difference.
#[derive(Clone)]
pub(crate) struct CowVec<T> {
    elements: Vec<T>,
    /// Elements with equal versions are equal. Workers do not read these, so they are stored apart.
    versions: Vec<u64>,
    /// The same for each [`GROUP_LENGTH`] elements.
    group_versions: Vec<u64>,
}

impl<T> Default for CowVec<T> {
    fn default() -> Self {
        Self::from_iter([])
    }
}

impl<T> FromIterator<T> for CowVec<T> {
    fn from_iter<I: IntoIterator<Item = T>>(elements: I) -> Self {
        let elements = Vec::from_iter(elements);
        let version = generate_version();
        Self {
            versions: vec![version; elements.len()],
            group_versions: vec![version; elements.len().div_ceil(GROUP_LENGTH)],
            elements,
        }
    }
}

impl<T: SharedElement> CowVec<T> {
    #[inline]
    pub(crate) fn as_slice(&self) -> &[T] {
        &self.elements
    }

    pub(crate) fn get_mut(&mut self, index: usize) -> &mut T {
        self.versions[index] = generate_version();
        self.group_versions[index / GROUP_LENGTH] = self.versions[index];
        &mut self.elements[index]
    }

    pub(crate) fn push(&mut self, element: T) {
        self.group_versions
            .truncate(self.elements.len() / GROUP_LENGTH);
        self.group_versions.push(generate_version());
        self.versions.push(generate_version());
        self.elements.push(element);
    }

    /// Makes `self` equal to `source`. Calls `on_change` with the index of each element that it
    /// replaces or appends, and the replaced element.
    pub(crate) fn copy_changes(
        &mut self,
        source: &Self,
        mut on_change: impl FnMut(usize, Option<&T>),
    ) {
        self.elements.truncate(source.elements.len());
        self.versions.resize(source.versions.len(), 0);
        self.group_versions.resize(source.group_versions.len(), 0);
        let versions = self.group_versions.iter_mut().zip(&source.group_versions);
        for (group_index, (version, &source_version)) in versions.enumerate() {
            if std::mem::replace(version, source_version) == source_version {
                continue;
            }
            let start = group_index * GROUP_LENGTH;
            for index in start..source.elements.len().min(start + GROUP_LENGTH) {
                let (source_element, version) = (&source.elements[index], source.versions[index]);
                if std::mem::replace(&mut self.versions[index], version) == version {
                    continue;
                }
                on_change(index, self.elements.get(index));
                match self.elements.get_mut(index) {
                    Some(element) => element.copy_from(source_element),
                    None => self.elements.push(source_element.clone()),
                }
            }
        }
    }
}

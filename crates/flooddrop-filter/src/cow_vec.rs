//! A vector of reference-counted elements that several snapshots share.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const GROUP_LENGTH: usize = 16;

/// Returns a number that no other call in this process returns.
pub(crate) fn generate_version() -> u64 {
    static NEXT_VERSION: AtomicU64 = AtomicU64::new(1);
    NEXT_VERSION.fetch_add(1, Relaxed)
}

/// A copy-on-write vector. An outdated clone catches up in time proportional to the difference.
pub(crate) struct CowVec<T: ?Sized> {
    elements: Vec<Arc<T>>,
    /// One for each [`GROUP_LENGTH`] elements. Groups with equal versions have equal elements.
    group_versions: Vec<u64>,
}

impl<T: ?Sized> Default for CowVec<T> {
    fn default() -> Self {
        Self::from_iter([])
    }
}

impl<T: ?Sized> Clone for CowVec<T> {
    fn clone(&self) -> Self {
        Self {
            elements: self.elements.clone(),
            group_versions: self.group_versions.clone(),
        }
    }
}

impl<T: ?Sized> FromIterator<Arc<T>> for CowVec<T> {
    fn from_iter<I: IntoIterator<Item = Arc<T>>>(elements: I) -> Self {
        let elements = Vec::from_iter(elements);
        Self {
            group_versions: vec![generate_version(); elements.len().div_ceil(GROUP_LENGTH)],
            elements,
        }
    }
}

impl<T: ?Sized> CowVec<T> {
    #[inline]
    pub(crate) fn as_slice(&self) -> &[Arc<T>] {
        &self.elements
    }

    pub(crate) fn get_mut(&mut self, index: usize) -> &mut Arc<T> {
        self.group_versions[index / GROUP_LENGTH] = generate_version();
        &mut self.elements[index]
    }

    pub(crate) fn push(&mut self, element: Arc<T>) {
        self.group_versions
            .truncate(self.elements.len() / GROUP_LENGTH);
        self.group_versions.push(generate_version());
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
        self.group_versions.resize(source.group_versions.len(), 0);
        let versions = self.group_versions.iter_mut().zip(&source.group_versions);
        for (group_index, (version, &source_version)) in versions.enumerate() {
            if std::mem::replace(version, source_version) == source_version {
                continue;
            }
            let group = source
                .elements
                .iter()
                .enumerate()
                .skip(group_index * GROUP_LENGTH);
            for (index, source_element) in group.take(GROUP_LENGTH) {
                match self.elements.get_mut(index) {
                    Some(element) if Arc::ptr_eq(element, source_element) => {}
                    Some(element) => {
                        on_change(index, Some(element));
                        *element = Arc::clone(source_element);
                    }
                    None => {
                        on_change(index, None);
                        self.elements.push(Arc::clone(source_element));
                    }
                }
            }
        }
    }
}

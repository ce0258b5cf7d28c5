//! One value for each name, for as long as anyone holds it.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

#[derive(Debug)]
pub(crate) struct Registry<T>(Mutex<HashMap<String, Weak<T>>>);

impl<T> Registry<T> {
    pub fn new() -> Self {
        Self(Mutex::default())
    }

    pub fn get(&self, name: &str, make: impl FnOnce() -> T) -> Arc<T> {
        let mut values = self.0.lock();
        if let Some(value) = values.get(name).and_then(Weak::upgrade) {
            return value;
        }
        // Names that nobody holds are forgotten whenever the table would grow.
        if values.len() == values.capacity() {
            values.retain(|_, value| value.strong_count() > 0);
            let live = values.len();
            values.reserve(live);
        }
        let value = Arc::new(make());
        values.insert(name.into(), Arc::downgrade(&value));
        value
    }
}

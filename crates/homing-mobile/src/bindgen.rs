//! Writes the Kotlin or Swift sources for a built library.

fn main() {
    uniffi::uniffi_bindgen_main();
}

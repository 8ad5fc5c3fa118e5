//! The object store client: rate control, retries, hedging and shared uploads.

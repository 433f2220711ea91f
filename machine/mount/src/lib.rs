//! The mount: FUSE's wire format, and the keeper that holds the device.

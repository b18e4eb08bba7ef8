//! Lets the C++ of a reader's background thread give its core to other threads.

mod bridge;

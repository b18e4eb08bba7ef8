//! Tests that run the emulator binary and use it over real sockets.

#![cfg(test)]

mod conditions;
mod harness;
mod network;
mod objects;
mod router;
mod rules;
mod startup;

//! The archive against a directory and against a real S3 server.

mod duckdb;
mod faults;
mod follow;
mod ids;
mod programs;
mod streams;
mod support;
mod unmounts;

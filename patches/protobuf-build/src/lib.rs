//! Stands in for `protobuf-build`, with just the calls that `raft-proto`'s build script makes.
//!
//! The original runs a `protoc` program, and bundles none for Apple Silicon. This one parses the
//! definitions in Rust, so that building Hearth needs only Rust and a C compiler.

use std::path::{Path, PathBuf};
use std::{env, fs};

/// The definitions to generate code from.
#[derive(Default)]
pub struct Builder {
    folder: PathBuf,
}

impl Builder {
    /// Starts with none.
    pub fn new() -> Self {
        Self::default()
    }

    /// Names the folder that holds `eraftpb.proto`.
    pub fn search_dir_for_protos(&mut self, folder: &str) -> &mut Self {
        self.folder = folder.into();
        self
    }

    /// Does nothing: the parser has the only imports that are used built in.
    pub fn includes(&mut self, _: &[String]) -> &mut Self {
        self
    }

    /// Does nothing, for the same reason.
    pub fn include_google_protos(&mut self) -> &mut Self {
        self
    }

    /// Writes the module that `raft-proto` includes.
    pub fn generate(&self) {
        let out = Path::new(&env::var_os("OUT_DIR").expect("cargo sets it")).join("protos");
        fs::create_dir_all(&out).expect("the output folder can be made");
        protobuf_codegen_pure::Codegen::new()
            .out_dir(&out)
            .include(&self.folder)
            .input(self.folder.join("eraftpb.proto"))
            .run()
            .expect("the definitions are valid");
        fs::write(out.join("mod.rs"), "pub mod eraftpb;\n").expect("the module can be written");
    }
}

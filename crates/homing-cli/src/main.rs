//! The stock `homing` binary.

fn main() -> std::process::ExitCode {
    homing_cli::Program::new().main()
}

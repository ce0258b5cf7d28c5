//! The settings of a command that has subcommands.

use clap::{ArgMatches, Args, Command, Error, FromArgMatches, Subcommand};

use super::ConfigArgs;

/// Takes `--set` both before the subcommand and after it. Of a global option, clap would keep only
/// the values that come after.
pub struct Nested<C> {
    pub config: ConfigArgs,
    pub command: C,
}

impl<C: Subcommand> Args for Nested<C> {
    fn augment_args(command: Command) -> Command {
        let command = C::augment_subcommands(ConfigArgs::augment_args(command));
        (command.mut_subcommands(ConfigArgs::augment_args))
            .subcommand_required(true)
            .arg_required_else_help(true)
    }

    fn augment_args_for_update(command: Command) -> Command {
        Self::augment_args(command)
    }
}

impl<C: Subcommand> FromArgMatches for Nested<C> {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, Error> {
        let mut config = ConfigArgs::from_arg_matches(matches)?;
        if let Some((_, inner)) = matches.subcommand() {
            config.set.extend(ConfigArgs::from_arg_matches(inner)?.set);
        }
        let command = C::from_arg_matches(matches)?;
        Ok(Self { config, command })
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), Error> {
        Self::from_arg_matches(matches).map(|new| *self = new)
    }
}

package org.peerquery.cli.mapping;

import picocli.CommandLine.Command;

/** Groups the commands that read, check and change mappings. */
@Command(
    name = "mapping",
    description = "Reads, checks and changes mappings.",
    subcommands = {
      // Each class is on its own line.
      MappingPutCommand.class,
      MappingCheckCommand.class,
      MappingDraftCommand.class,
      MappingGetCommand.class,
      MappingListCommand.class,
      MappingDeleteCommand.class,
      MappingHistoryCommand.class,
      MappingSuspendCommand.class,
      MappingExportCommand.class,
      MappingDiffCommand.class,
      MappingApplyCommand.class,
    })
public final class MappingCommand {}

package org.peerquery.cli.mapping;

import picocli.CommandLine.Command;

/** Groups the commands that concern the whole network. */
@Command(
    name = "network",
    description = "Checks the members and the whole mapping graph.",
    subcommands = {
      NetworkStatusCommand.class,
      NetworkCheckCommand.class,
      NetworkReachCommand.class,
      NetworkLossesCommand.class
    })
public final class NetworkCommand {}

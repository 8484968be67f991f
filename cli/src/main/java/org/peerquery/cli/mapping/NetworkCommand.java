package org.peerquery.cli.mapping;

import picocli.CommandLine.Command;

/** Groups the commands that concern the whole mapping graph. */
@Command(
    name = "network",
    description = "Checks the whole mapping graph.",
    subcommands = NetworkCheckCommand.class)
public final class NetworkCommand {}

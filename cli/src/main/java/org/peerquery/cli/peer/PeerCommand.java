package org.peerquery.cli.peer;

import picocli.CommandLine.Command;

/** Groups the commands of a member that runs one peer. */
@Command(
    name = "peer",
    description = "Sets up and runs one member's peer.",
    subcommands = {
      // Each class is on its own line.
      PeerInviteCommand.class,
      PeerInvitationCommand.class,
      PeerTokenCommand.class,
      PeerJoinCommand.class,
      PeerListCommand.class,
      PeerRemoveCommand.class,
      PeerRoleCommand.class,
      PeerReplaceVoterCommand.class,
      PeerResumeCommand.class,
      PeerRecoverCommand.class,
      PeerCreateCommand.class,
      PeerRunCommand.class,
      PeerInitCommand.class,
      PeerAcceptLayoutCommand.class,
      PeerCheckLayoutCommand.class,
      PeerPublishCommand.class,
      PeerImportCommand.class,
    })
public final class PeerCommand {}

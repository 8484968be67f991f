# Spreading roles and copies over sites

## Problem

Every choice of a member ignored that members fail together. With a third of 36 members lost, 21% of the answers were partial although each snapshot had two mirrors, and 93% with a third of 20.
Even with [reserves](site-loss.md), the loss of two voters and a random third of the others stops the registry in 16% of cases. `cluster up` gave all roles to the first names, which often share a site.

## Design

`site` is one free line in `peer.yaml`, and travels in the member's offer. `Sites.spreadMembers` reorders a ranked list so that each prefix is spread evenly, and all choosers use it or its count.

| Question | Chosen | Rejected, by argument |
| --- | --- | --- |
| A member without a site | A site of its own, so nothing changes in a network without sites | One shared site "unknown": the few members that name a site would get all roles and copies. |
| Inferring sites | No | Addresses or round trips: members behind gateways show neither, and one data center can have many networks. |
| A voter's own site among its witnesses | It counts like any other, since the voter fails with it | Avoiding it leaves two sites of three with four or five witnesses each, and the loss of one breaks the quorum of six. |
| Roles that were given before the sites were named | A volunteer's role moves to a site with two holders fewer: first the grant, then the revocation. Each step follows from the directory. | Moving an administrator's grants. Waiting for failures, which would never spread a healthy network. |
| Mirrors that were chosen before | One moves if all are at the owner's site | A perfect spread, which copies whole snapshots for little gain |
| Voters of the last release | They drop the field, which only ends the spreading. The member sends it again at its next start. | A new minimum release |

## What failed

The first version spread only the ordinary witnesses. `SiteSpreadTest` has 12 members, so two of each voter's nine witnesses are voters, which were taken by name. Both were at the killed site,
the voters kept five witnesses, and an edit failed after 30 s. The voters are now spread too, given the ordinary members.

## Checks

`SiteSpreadTest` kills one of three sites of real processes. An edit is then saved without any command, and the answer is complete with all 12 rows. By names alone, that site would hold four of five voters.
`VolunteerTest` moves a voter under edits. With three equal sites, each has three of a voter's nine witnesses, so the loss of one leaves the quorum. That is by construction; no large network was run with sites.
The move of a mirror has no test.

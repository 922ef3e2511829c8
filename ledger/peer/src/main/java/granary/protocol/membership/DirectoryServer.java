package granary.protocol.membership;

import granary.protocol.genesis.Outsider;
import granary.protocol.genesis.Peer;
import granary.protocol.limit.SharedRate;
import granary.protocol.message.DirectoryContents;
import granary.protocol.message.MembershipMessage.DirectoryPage;
import granary.protocol.message.MembershipMessage.DirectoryRequest;
import granary.protocol.port.Host;
import granary.protocol.port.Network;
import granary.protocol.verify.CharteredEpoch;
import granary.protocol.wire.LinkRule;

/** Answers requests for the directory, within rates that outsiders cannot use up for the others. */
final class DirectoryServer {
    /** The rate at which the directory is sent to all nodes and members together. */
    private static final long BYTES_PER_SECOND = 4 << 20;

    /** The rate at which it is sent to all outsiders together. */
    private static final long OUTSIDERS_BYTES_PER_SECOND = 256 << 10;

    /** Room for what surrounds a page's contents. It is also the least that an answer is charged. */
    private static final int ENVELOPE_BYTES = 1024;

    private final Network network;
    private final SharedRate known;
    private final SharedRate outsiders;

    DirectoryServer(Host host) {
        network = host.network();
        known = new SharedRate(host.clock(), BYTES_PER_SECOND, DirectoryPage.MAX_BYTES);
        outsiders = new SharedRate(host.clock(), OUTSIDERS_BYTES_PER_SECOND, DirectoryPage.MAX_BYTES);
    }

    void onRequest(Roster roster, Peer asker, DirectoryRequest request) {
        SharedRate rate = asker instanceof Outsider ? outsiders : known;
        Directory directory = roster.directory();
        if (!directory.epoch().knows(request.epoch()) || !rate.allows(asker) || !network.hasRoom(asker)) {
            return;
        }
        boolean agrees = CharteredEpoch.openingOf(directory.epoch().at(request.epoch()))
                .digest()
                .equals(request.opening());
        int skipped = (int) Math.max(0, agrees ? request.epoch() : request.epoch() - 1);
        DirectoryContents whole = directory.contents();
        // An asker that lacks the present version must still learn of it, and may refuse an amendment that follows its
        // rules.
        boolean raisesVersion =
                directory.epoch().at(skipped).version() < directory.epoch().version();
        int maxBytes = Math.min(DirectoryPage.MAX_BYTES, new LinkRule(roster.self(), asker).maxFrameBytes());
        DirectoryContents page = new DirectoryContents(
                        whole.handovers().subList(skipped, whole.handovers().size()),
                        raisesVersion ? null : whole.amendment(),
                        whole.addresses())
                .within(maxBytes - ENVELOPE_BYTES);
        rate.charge(asker, (long) ENVELOPE_BYTES + page.encode().length);
        network.send(asker, new DirectoryPage(directory.hash(), page));
    }
}

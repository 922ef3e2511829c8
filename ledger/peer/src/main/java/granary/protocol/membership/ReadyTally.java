package granary.protocol.membership;

import granary.protocol.charter.Charter;
import granary.protocol.charter.Ready;
import granary.protocol.charter.ReadySignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Signed;
import granary.protocol.message.MembershipMessage.Notice;
import granary.protocol.port.Network;
import granary.protocol.port.NodeIdentity;
import granary.protocol.verify.Verifier;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The ready signatures for one charter: this node's own, and those in its linked peers' notices. */
final class ReadyTally {
    /** This near the end of a minute, a node signs <i>ready</i> for the minutes on both sides, since a block's time is not its clock's. */
    private static final long OVERLAP_MILLIS = 5000;

    private final Charter charter;
    private final Hash charterHash;
    private final Verifier verifier;
    private List<Signed<Ready>> own = List.of();
    private Map<NodeId, Checked> bySeat = Map.of();

    private record Checked(List<Signed<Ready>> claimed, List<Signed<Ready>> valid) {}

    ReadyTally(Charter charter, Verifier verifier) {
        this.charter = charter;
        this.verifier = verifier;
        charterHash = charter.hash();
    }

    Charter charter() {
        return charter;
    }

    List<Signed<Ready>> own() {
        return own;
    }

    void sign(NodeIdentity identity, long nowMillis) {
        own = Stream.of(nowMillis - OVERLAP_MILLIS, nowMillis + OVERLAP_MILLIS)
                .map(millis -> Ready.at(charterHash, millis))
                .distinct()
                .map(ready -> own.stream()
                        .filter(signed -> signed.statement().equals(ready))
                        .findFirst()
                        .orElseGet(() -> identity.signed(ready)))
                .toList();
    }

    /** Checks whatever is new in the notices. A node whose link has gone no longer counts. */
    void review(NodeId self, Map<Peer, Notice> notices, Roster roster) {
        var next = new TreeMap<NodeId, Checked>();
        for (NodeId seat : charter.terms().seated()) {
            Notice notice = notices.get(roster.nameOf(charter.terms().seat(seat).key()));
            if (notice != null) {
                Checked old = bySeat.get(seat);
                next.put(seat, old != null && old.claimed().equals(notice.ready()) ? old : check(seat, notice.ready()));
            }
        }
        if (!own.isEmpty()) {
            next.put(self, new Checked(own, own));
        }
        bySeat = next;
    }

    ReadySignatures at(long timeMillis) {
        Ready wanted = Ready.at(charterHash, timeMillis);
        var signatures = new TreeMap<NodeId, Signature>();
        bySeat.forEach((seat, checked) -> checked.valid().stream()
                .filter(signed -> signed.statement().equals(wanted))
                .forEach(signed -> signatures.put(seat, signed.signature())));
        return ReadySignatures.of(signatures);
    }

    /** Names a new committee to which this node has too few links, if there is one. */
    Optional<String> missingLinks(Roster roster, Network network) {
        for (Committee committee : charter.terms().committees()) {
            long links = committee.seats().stream()
                    .map(seat -> roster.nameOf(seat.key()))
                    .filter(peer -> peer.equals(roster.self()) || network.isConnected(peer))
                    .count();
            if (links < committee.liveQuorum()) {
                return Optional.of("it has links to %d of the new %s nodes, and needs %d"
                        .formatted(links, committee.layer(), committee.liveQuorum()));
            }
        }
        return Optional.empty();
    }

    private Checked check(NodeId seat, List<Signed<Ready>> claimed) {
        List<Signed<Ready>> known = bySeat.containsKey(seat) ? bySeat.get(seat).valid() : List.of();
        return new Checked(
                claimed,
                claimed.stream()
                        .filter(signed -> known.contains(signed)
                                || verifier.charters()
                                        .ready(charter, seat, signed.statement(), signed.signature())
                                        .holds())
                        .toList());
    }
}

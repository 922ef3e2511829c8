package granary.runtime.link;

import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Outsider;
import granary.protocol.genesis.Peer;
import granary.protocol.membership.Roster;
import granary.protocol.wire.Direction.End;
import granary.protocol.wire.LinkRule;
import io.netty.channel.Channel;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Decides which proven connections become links and stay so, and gives each its name, its quota and its turn. */
final class LinkAdmission {
    /** How long a link is kept that is only good for fetching a directory: an outsider's, or one that was made by chance. */
    private static final long BRIEF_LINK_MILLIS = 30_000;

    private final Links owner;
    private final Map<Peer, Link> links;
    private final Map<Integer, PeerQuota> memberQuotas = new HashMap<>();
    private final InboundMemoryLimit memoryLimit;
    private final PeerQuota outsiderQuota;
    private final LinkScheduler memberTurns;
    private final LinkScheduler holderTurns;
    private final CongestionControl congestion = new CongestionControl();
    private long clientConnections;

    LinkAdmission(Links owner, Map<Peer, Link> links) {
        this.owner = owner;
        this.links = links;
        memoryLimit = new InboundMemoryLimit(() -> owner.loop().execute(this::makeRoomIfDue));
        outsiderQuota = new PeerQuota(memoryLimit::grew);
        memberTurns = LinkScheduler.ordinary(owner.loop());
        holderTurns =
                LinkScheduler.keepingUp(owner.loop(), owner.epoch().storage().size());
    }

    void admit(PublicKey proven, Channel channel, Link.Origin origin) {
        if (owner.roster().nameOf(proven) instanceof ClientId client) {
            admitClient(proven, client.member(), channel);
        } else {
            admitNode(proven, channel, origin);
        }
    }

    void rename(Roster last, Roster next) {
        List<Link> open = List.copyOf(links.values());
        links.clear();
        for (Link link : open) {
            Peer name = next.renamed(link.peer(), last);
            boolean hasLeft = name instanceof Outsider && !name.equals(link.peer());
            link.rename(name, new LinkRule(name, next.self()).maxFrameBytes());
            links.put(name, link);
            if (hasLeft) {
                keepBriefly(link);
            } else if (isVoid(link, last)) {
                // Closing calls the listener, so it must wait. Nothing is delivered meanwhile.
                link.rest(BRIEF_LINK_MILLIS);
                owner.loop().execute(link::close);
            }
        }
    }

    /** Closing a link calls the listener, so this method must not run while the listener is sending. */
    void makeRoomIfDue() {
        for (Link link : memoryLimit.review(links.values())) {
            owner.warn(
                    LinkFailure.EVICTED_LINKS,
                    () -> "dropped the link to " + link.peer() + ", which held the most when memory ran short");
            link.close();
        }
    }

    /** Whether a member's key has been taken from it, or a node has moved away from the address that was dialed. */
    private boolean isVoid(Link link, Roster last) {
        return link.peer() instanceof ClientId
                ? !owner.roster().knows(link.key())
                : link.origin() == Link.Origin.DIALED
                        && !owner.roster()
                                .directory()
                                .addressOf(link.key())
                                .equals(last.directory().addressOf(link.key()));
    }

    private static void keepBriefly(Link link) {
        link.closeAfter(Duration.ofMillis(BRIEF_LINK_MILLIS));
    }

    /**
     * A node that dials again has given up on its old connection, though we may not have noticed its end. But if both ends have
     * just dialed, both keep the connection of the one whose duty that is.
     */
    private static boolean replaces(Link.Origin origin, Link old) {
        return switch (origin) {
            case DIALED -> true;
            case ACCEPTED -> old.origin() != Link.Origin.DIALED || old.age().toMillis() > Tls.HANDSHAKE_MILLIS;
            case INTRODUCTION -> old.origin() == Link.Origin.CHANCE;
            case CHANCE -> false;
        };
    }

    /** All the retired keys that dial this node share one quota. */
    private void admitNode(PublicKey key, Channel channel, Link.Origin origin) {
        Peer peer = owner.roster().nameOf(key);
        if (peer instanceof NodeId node) {
            owner.otherReleases().remove(node);
        }
        Link old = links.get(peer);
        if (old != null && replaces(origin, old)) {
            old.close();
        }
        PeerQuota quota = peer instanceof Outsider && origin == Link.Origin.ACCEPTED
                ? outsiderQuota
                : new PeerQuota(memoryLimit::grew);
        if (links.containsKey(peer) || !quota.hasRoomForConnection()) {
            Link.abort(channel);
        } else {
            if (!(owner.roster().self() instanceof ClientId)) {
                congestion.choose(channel);
            }
            add(key, peer, origin, channel, quota);
        }
    }

    private void admitClient(PublicKey key, int member, Channel channel) {
        PeerQuota quota = memberQuotas.computeIfAbsent(member, _ -> new PeerQuota(memoryLimit::grew));
        var client = new ClientId(member, ++clientConnections);
        if (!quota.hasRoomForConnection()) {
            List<Link> ofMember = links.values().stream()
                    .filter(link -> link.quota() == quota)
                    .toList();
            MemberPlaces.toGiveUp(ofMember, Tls.peerCertificateOf(channel)).ifPresent(this::giveUp);
        }
        if (quota.hasRoomForConnection()) {
            add(key, client, Link.Origin.ACCEPTED, channel, quota);
        } else {
            owner.warn(
                    LinkFailure.REFUSED_CLIENTS,
                    () -> client + " already has " + PeerQuota.MAX_CONNECTIONS + " connections");
            Link.closeForWantOfRoom(channel);
        }
    }

    private void giveUp(Link link) {
        owner.warn(
                LinkFailure.REFUSED_CLIENTS,
                () -> "dropped the link to " + link.peer() + " for another program, since its member has "
                        + PeerQuota.MAX_CONNECTIONS + " connections");
        link.close();
    }

    private void add(PublicKey key, Peer peer, Link.Origin origin, Channel channel, PeerQuota quota) {
        var link = new Link(
                owner,
                key,
                peer,
                origin,
                channel,
                quota,
                turnsOf(peer),
                new LinkRule(peer, owner.roster().self()).maxFrameBytes());
        if (peer instanceof Outsider || origin == Link.Origin.CHANCE) {
            keepBriefly(link);
        }
        channel.pipeline().replace(Handshake.class, "link", link);
        links.put(peer, link);
        owner.opened(link);
    }

    /**
     * All members share one turn. Each node has its own, since the ledger's work comes over the nodes' links. But at an
     * orderer the storage nodes share one, or a burst of their acknowledgements would delay every step of a view.
     */
    private LinkScheduler turnsOf(Peer peer) {
        if (peer instanceof ClientId || peer instanceof Outsider) {
            return memberTurns;
        }
        return End.of(owner.roster().self()) == End.ORDERER && End.of(peer) == End.HOLDER
                ? holderTurns
                : LinkScheduler.ordinary(owner.loop());
    }
}

package granary.execution.chain;

import granary.protocol.chain.BlockHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.NodeId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What the peers have echoed and attested in this epoch, since this node started. It needs no signatures: each message came over its
 * sender's own link, and nothing here is shown to anybody else.
 */
final class EchoTally {
    static final long NEVER = -1;

    /**
     * So many of a peer's echoes are kept until the log has matched them. Half are its oldest, which a log that lags will
     * reach, and half its newest, which can be compared with the other peers'.
     */
    private static final int KEPT_ECHOES = 32;

    /** A peer's latest attestations, which may confirm a block. */
    private static final int KEPT_ATTESTATIONS = 16;

    private record Heard(BlockHeader block, Hash digest) {}

    private static final class Claims {
        final List<Heard> unmatched = new ArrayList<>();
        final Deque<Hash> attested = new ArrayDeque<>();

        @Nullable
        Heard latest;

        /** The highest block of the log that the peer has echoed, which stands for its ancestors too. */
        long matchedHeight = NEVER;
    }

    private final Map<NodeId, Claims> byPeer = new LinkedHashMap<>();

    EchoTally(List<NodeId> peers) {
        changeTo(peers);
    }

    boolean hears(NodeId peer) {
        return byPeer.containsKey(peer);
    }

    /** Starts afresh with the executors of another epoch. */
    void changeTo(List<NodeId> peers) {
        byPeer.clear();
        peers.forEach(peer -> byPeer.put(peer, new Claims()));
    }

    List<NodeId> peers() {
        return List.copyOf(byPeer.keySet());
    }

    void matchAll(LongFunction<@Nullable Hash> logged) {
        byPeer.keySet().forEach(peer -> match(peer, logged));
    }

    /** Returns how many peers have lately echoed this very block, or zero if the log has matched it for this peer. */
    int addEcho(NodeId peer, BlockHeader block) {
        Claims claims = claimsOf(peer);
        var heard = new Heard(block, block.digest());
        claims.latest = heard;
        if (block.height() <= claims.matchedHeight) {
            return 0;
        }
        if (!claims.unmatched.contains(heard)) {
            claims.unmatched.add(heard);
            if (claims.unmatched.size() > KEPT_ECHOES) {
                claims.unmatched.remove(KEPT_ECHOES / 2);
            }
        }
        return count(other -> other.unmatched.contains(heard));
    }

    /** Returns how many peers have lately attested this very block. */
    int addAttestation(NodeId peer, Hash block) {
        Deque<Hash> attested = claimsOf(peer).attested;
        attested.addLast(block);
        if (attested.size() > KEPT_ATTESTATIONS) {
            attested.removeFirst();
        }
        return count(other -> other.attested.contains(block));
    }

    Optional<BlockHeader> echoedHeader(Hash digest) {
        return byPeer.values().stream()
                .flatMap(claims -> claims.unmatched.stream())
                .filter(heard -> heard.digest.equals(digest))
                .map(Heard::block)
                .findFirst();
    }

    Optional<BlockHeader> latest(NodeId peer) {
        return Optional.ofNullable(claimsOf(peer).latest).map(Heard::block);
    }

    /** Compares the peer's echoes with the log, whose digests the function gives by height, or null where it has none. */
    void match(NodeId peer, LongFunction<@Nullable Hash> logged) {
        Claims claims = claimsOf(peer);
        for (Heard heard : claims.unmatched) {
            if (heard.digest.equals(logged.apply(heard.block.height()))) {
                claims.matchedHeight = Math.max(claims.matchedHeight, heard.block.height());
            }
        }
        claims.unmatched.removeIf(heard -> heard.block.height() <= claims.matchedHeight);
    }

    /** Compares only the peer's latest echo, with one call at most, and returns its height if the log has another block there. */
    OptionalLong conflictOfLatest(NodeId peer, LongFunction<@Nullable Hash> logged) {
        Claims claims = claimsOf(peer);
        Heard latest = claims.latest;
        if (latest == null || latest.block.height() <= claims.matchedHeight) {
            return OptionalLong.empty();
        }
        Hash own = logged.apply(latest.block.height());
        if (latest.digest.equals(own)) {
            claims.matchedHeight = latest.block.height();
            return OptionalLong.empty();
        }
        return own == null ? OptionalLong.empty() : OptionalLong.of(latest.block.height());
    }

    /** The log has left the blocks that were matched. Peers repeat their echoes, so nothing is lost for long. */
    void forgetMatches() {
        byPeer.values().forEach(claims -> claims.matchedHeight = NEVER);
    }

    /** Returns the highest block of the log that so many have echoed, counting this node at its own height. */
    long heightEchoedBy(int executors, long ownHeight) {
        long[] heights = heights(ownHeight).sorted().toArray();
        return heights[heights.length - executors];
    }

    long echoersOf(long height, long ownHeight) {
        return heights(ownHeight).filter(echoed -> echoed >= height).count();
    }

    private LongStream heights(long ownHeight) {
        return LongStream.concat(
                LongStream.of(ownHeight), byPeer.values().stream().mapToLong(claims -> claims.matchedHeight));
    }

    private int count(Predicate<Claims> test) {
        return (int) byPeer.values().stream().filter(test).count();
    }

    private Claims claimsOf(NodeId peer) {
        return Objects.requireNonNull(byPeer.get(peer));
    }
}

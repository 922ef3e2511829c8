package granary.storage.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.follow.ChainFollower;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.message.ChainMessage.BlocksRequest;
import granary.protocol.message.ChainMessage.Headers;
import granary.protocol.message.ChainMessage.HeadersRequest;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimWorld;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A follower is far behind, so honest answers are large. Ten orderers keep its requests open. Just before honest answers
 * arrive, one of them occupies the check, and another takes the one place in which a large answer may wait.
 */
class CrowdedFollowerTest {
    private static final int BLOCKS = 1000;

    enum Junk {
        FALSE_FINALIZATION,
        DETACHED_WITH_A_FALSE_FINALIZATION
    }

    private final SimWorld world = new SimWorld(1, new NetworkSize(31, 4, 4));
    private final List<NodeId> orderers = world.genesis().ordering().nodes();

    /** The follower asks every seventh orderer in turn, so every third one that it asks is a liar. */
    private final List<NodeId> liars =
            IntStream.range(0, 10).mapToObj(i -> orderers.get(i * 21 % 31)).toList();

    private final SequencedSet<NodeId> askedLiars = new LinkedHashSet<>();
    private final SequencedSet<NodeId> askedHonest = new LinkedHashSet<>();
    private final List<Block> chain = emptyBlocks();

    @ParameterizedTest
    @EnumSource
    void timedJunkDoesNotStarveIt(Junk kind) {
        for (NodeId orderer : orderers) {
            world.scripted(orderer)
                    .on(
                            BlocksRequest.class,
                            (_, _) -> (liars.contains(orderer) ? askedLiars : askedHonest).add(orderer));
        }
        var follower = new ChainFollower(
                world.keys().verifier(),
                world.scripted(NodeId.storage(0)).host(),
                ChainFollower.Pace.RELAXED,
                BlockHeader.first(world.genesis()),
                _ -> {});
        follower.start();
        world.runFor(20_000);
        var truth = new Blocks(new ChainSegment(chain, List.of(), finalization(21)));
        var junk = new Blocks(
                kind == Junk.FALSE_FINALIZATION
                        ? new ChainSegment(chain, List.of(), finalization(10))
                        : new ChainSegment(
                                chain.subList(0, BLOCKS - 2),
                                List.of(chain.getLast().header()),
                                finalization(10)));

        for (int millis = 0; millis < 10_000 && follower.head().height() == 0; millis += 50) {
            if (!askedHonest.isEmpty() && askedLiars.size() >= 2) {
                follower.receive(askedLiars.removeFirst(), junk);
                follower.receive(askedLiars.removeFirst(), junk);
            }
            while (!askedHonest.isEmpty()) {
                follower.receive(askedHonest.removeFirst(), truth);
            }
            world.runFor(50);
        }

        assertThat(follower.head().height()).as("the height after ten seconds").isEqualTo(BLOCKS);
    }

    /** This junk is not rejected, and starts a walk down the headers, which only the honest orderers serve. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesJunkUnderATrueFinalization(boolean avoidsAnchors) {
        ScriptedMachine self = world.scripted(NodeId.storage(0));
        var follower = new ChainFollower(
                world.keys().verifier(),
                self.host(),
                ChainFollower.Pace.RELAXED,
                BlockHeader.first(world.genesis()),
                _ -> {});
        for (NodeId orderer : orderers) {
            ScriptedMachine scripted = world.scripted(orderer)
                    .on(
                            BlocksRequest.class,
                            (_, _) -> (liars.contains(orderer) ? askedLiars : askedHonest).add(orderer));
            if (!liars.contains(orderer)) {
                scripted.on(HeadersRequest.class, (_, request) -> follower.receive(orderer, headersFor(request)));
            }
        }
        follower.start();
        world.runFor(20_000);
        var truth = new Blocks(new ChainSegment(chain, List.of(), finalization(21)));
        var blocks = new ArrayList<>(Collections.nCopies(BLOCKS, chain.getFirst()));
        blocks.add(chain.get(avoidsAnchors ? 1 : 0));
        var junk = new Blocks(new ChainSegment(blocks, List.of(chain.getLast().header()), finalization(21)));

        for (int millis = 0; millis < 10_000 && follower.head().height() < BLOCKS; millis += 50) {
            if (!askedHonest.isEmpty() && askedLiars.size() >= 2) {
                follower.receive(askedLiars.removeFirst(), junk);
                follower.receive(askedLiars.removeFirst(), junk);
            }
            while (!askedHonest.isEmpty()) {
                follower.receive(askedHonest.removeFirst(), truth);
            }
            world.runFor(50);
        }

        assertThat(follower.head().height()).as("the height after ten seconds").isEqualTo(BLOCKS);
    }

    private Headers headersFor(HeadersRequest request) {
        long from = Math.max(request.fromHeight(), request.throughHeight() - Headers.MAX_HEADERS + 1);
        return new Headers(chain.subList((int) from - 1, (int) request.throughHeight()).stream()
                .map(Block::header)
                .toList());
    }

    private VoteCertificate finalization(int voters) {
        Vote vote = Vote.toFinalize(BLOCKS, chain.getLast().digest());
        return new VoteCertificate(vote, world.keys().signedBy(Layer.ORDERING, voters, vote));
    }

    private List<Block> emptyBlocks() {
        var blocks = new ArrayList<Block>();
        BlockHeader parent = BlockHeader.first(world.genesis());
        for (int view = 1; view <= BLOCKS; view++) {
            blocks.add(Block.after(
                    parent, view, parent.timeMillis() + 1, AvailabilityCertificate.EMPTY, Reservations.FULL));
            parent = blocks.getLast().header();
        }
        return blocks;
    }
}

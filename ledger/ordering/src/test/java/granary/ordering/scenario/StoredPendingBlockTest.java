package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.ordering.chain.OrderingTable;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Reservations;
import granary.protocol.crypto.Hash;
import granary.protocol.port.Writes;
import granary.testbed.sim.SimNode;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An orderer starts on the pending blocks that a liar made an earlier release store (B2206). */
class StoredPendingBlockTest {
    private static final long FAR = 1L << 61;

    private final Boundary boundary = new Boundary(1);
    private final SimNode orderer = boundary.orderer(0);

    @Test
    void thoseWithAHeaderOutOfRangeAreDropped() {
        List<Block> blocks = List.of(
                openingOn(FAR, 1),
                openingOn(FAR + 1, 1),
                openingOn(boundary.tip().view(), FAR));
        var writes = new Writes();
        blocks.forEach(block -> writes.put(keyOf(block), block.encode()));

        restartWith(writes);

        assertThat(orderer.hasStoppedOnUnreadableData()).isFalse();
        boundary.awaitEpoch(0);
        assertThat(blocks).allMatch(block -> orderer.disk().inspect().get(keyOf(block)) == null);
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 200})
    void anyOtherRowThatCannotBeDecodedStopsTheNode(int length) {
        byte[] key = keyOf(openingOn(FAR, 1));
        var garbage = new byte[length];
        Arrays.fill(garbage, (byte) -1);
        orderer.installBadRelease(release -> release);

        restartWith(new Writes().put(key, garbage));

        assertThat(orderer.hasStoppedOnUnreadableData()).isTrue();
        assertThat(orderer.disk().hasDurableKey(key)).isTrue();
    }

    private void restartWith(Writes writes) {
        orderer.crash();
        orderer.disk().tamper(writes);
        orderer.start();
        boundary.world.runFor(3000);
    }

    private Block openingOn(long parentView, long parentHeight) {
        var parent = new BlockHeader(parentView, parentHeight, 0, Hash.ZERO, 0, Hash.ZERO);
        return Block.openingAfter(parent, 1, boundary.replacing().signed(), Reservations.FULL);
    }

    private static byte[] keyOf(Block block) {
        return OrderingTable.PENDING_BLOCKS.key(block.header().parentView() + 1, block.digest());
    }
}

package granary.testbed.scenario.volumes;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.message.StorageMessage.StripePieces;
import granary.protocol.message.StorageMessage.StripeRequest;
import granary.protocol.port.ImmutableFiles.Name;
import granary.storage.pack.Packs;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimFiles;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** B2560. More holders than the layer tolerates lose one volume's proof file, and their packs have the only pieces. */
class LostProofsTest {
    private static final Name PACK = new Name(Packs.PACK, 2);
    private static final Name PROOFS = new Name(Packs.PROOFS, 2);

    private final PackingLedger packing = new PackingLedger(1, NetworkSize.SMALL);
    private final SimWorld world = packing.world;
    private final List<SimNode> holders = packing.ledger.storage();
    private final SimNode node = holders.getFirst();
    private final SimFiles files = node.disk().files();

    /** The restart empties the caches, which would still serve the pieces. */
    @BeforeEach
    void packAndSweep() {
        packing.payFor(4000);
        world.runFor(30_000);
        holders.forEach(SimNode::restart);
        packing.ledger.awaitReady();
        world.pollUntil(
                () -> "empty databases",
                () -> holders.stream().allMatch(holder -> PackingLedger.piecesInDatabase(holder) == 0));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4})
    void soundPacksMendTheirProofFiles(int damaged) {
        Map<Name, SimFiles.Contents> before = node.disk().copy().files();

        loseProofs(damaged);

        demandMended(before);
        packing.demandHistoryWith(node);
    }

    /** The pack's checksums hold, and no path is left to show that its pieces are false. */
    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void aFalsePieceWithoutItsPathIsNotKept(int damaged) {
        Map<Name, SimFiles.Contents> before = node.disk().copy().files();
        byte[] altered = before.get(PACK).bytes().array().clone();
        int headBytes = Integer.BYTES + ByteBuffer.wrap(altered).getInt(altered.length - Integer.BYTES);
        Arrays.fill(altered, 0, altered.length - headBytes, (byte) 7);
        node.markFaulty();
        files.tamper(PACK, altered);

        loseProofs(damaged);

        demandMended(before);
        assertThat(node.monitor().metric("alarm.wrong_file")).isZero();
    }

    /** The first tries find nobody, and no other volume is there to make the build give way. */
    @Test
    void holdersThatCouldNotReachEachOtherTryAgain() {
        Map<Name, SimFiles.Contents> before = node.disk().copy().files();
        SimNetwork.Rule apart = world.links().drop(sent -> sent.carries(StripePieces.class));
        holders.forEach(SimNode::crash);
        holders.forEach(holder -> holder.disk().files().remove(PROOFS));
        holders.forEach(SimNode::start);
        world.runFor(30_000);
        assertThat(holders).noneMatch(SimNode::isReady);

        apart.lift();

        demandMended(before);
        packing.demandHistoryWith(node);
    }

    /** A release that does not know the place's field skips it, and answers only with a proven piece. */
    @Test
    void onePeerThatIgnoresThePlaceIsEnoughIfItHasItsProofs() {
        Map<Name, SimFiles.Contents> before = node.disk().copy().files();
        world.links()
                .rewrite(sent -> sent.message() instanceof StripeRequest request
                        ? new StripeRequest(request.request(), request.batches())
                        : sent.message());

        loseProofs(3);

        demandMended(before);
    }

    @Test
    void twoSoundPacksMendAllFourHolders() {
        Map<Name, SimFiles.Contents> before = node.disk().copy().files();
        holders.subList(0, 2).forEach(holder -> holder.disk().files().remove(PACK));

        loseProofs(4);

        demandMended(before);
        packing.demandHistoryWith(node);
    }

    private void loseProofs(int damaged) {
        for (SimNode holder : holders.subList(0, damaged)) {
            SimFiles own = holder.disk().files();
            for (int offset = 0; offset < own.durable().get(PROOFS).bytes().length(); offset += 256) {
                own.rot(PROOFS, offset);
            }
        }
    }

    private void demandMended(Map<Name, SimFiles.Contents> before) {
        assertThat(world.reaches(
                        () -> holders.stream()
                                .allMatch(holder -> holder.isReady()
                                        && !holder.disk().files().hasRot()),
                        35_000))
                .as("the proof files are mended")
                .isTrue();
        assertThat(files.durable()).containsAllEntriesOf(before);
    }
}

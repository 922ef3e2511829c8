package granary.testbed.scenario.volumes;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.Pruning;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.ImmutableFiles.Name;
import granary.storage.pack.Packs;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.byzantine.plan.LieVariant;
import granary.testbed.byzantine.plan.Tactic;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimAdversary;
import granary.testbed.sim.SimFiles;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In a ledger that prunes, packs and manifests alone give every volume. Nothing here is old enough to be deleted. */
class ManifestsTest {
    private static final Pruning LATER = Pruning.withFirst(2, Pruning.STANDARD_KEEP_SECONDS);

    /** B2630. Every proof file is lost, one holder has lost everything, and a third of the holders lie. */
    @ParameterizedTest
    @CsvSource({"4, CORRUPT", "15, CORRUPT", "15, WITHHOLD", "60, CORRUPT"})
    void packsAndManifestsMendEveryProofFileBesideLiars(int holders, Lie lie) {
        var packing = new PackingLedger(holders, new TestGenesis(new NetworkSize(4, holders, 4)).with(LATER));
        var adversary = new SimAdversary(packing.world);
        adversary.begin(Tactic.usual(Lie.BAD_ENCODING).with(LieVariant.PARITY_PIECE), new MemberId(2));
        packing.world.runUntil(
                () -> packing.ledger.execution().getFirst().monitor().metric("void_batches") > 0);
        adversary.end(Lie.BAD_ENCODING, new MemberId(2));
        packing.payFor(1000);
        packing.awaitSwept();
        List<SimNode> all = packing.ledger.storage();
        List<SimNode> liars =
                all.stream().filter(node -> node.id().index() % 3 == 1).toList();
        List<SimNode> honest =
                all.stream().filter(node -> !liars.contains(node)).toList();
        SimNode wiped = honest.getLast();
        Map<Name, SimFiles.Contents> before = wiped.disk().copy().files();

        all.forEach(SimNode::crash);
        all.forEach(holder -> removeAll(holder, Packs.PROOFS));
        removeAll(wiped, Packs.PACK);
        removeAll(wiped, Packs.MANIFESTS);
        all.forEach(SimNode::start);
        liars.forEach(liar -> adversary.begin(Tactic.usual(lie), liar));

        packing.world.runUntil(() -> honest.stream().allMatch(SimNode::isVerified));
        assertThat(wiped.disk().files().durable().keySet()).containsAll(before.keySet());
        assertThat(wiped.monitor().metric("stripes_read")).isPositive();
        packing.demandHistoryWith(wiped);
        packing.ledger.checkers().pruned().rebuildFirst(packing.awaitPacked(honest));
    }

    /** A third of the holders lie, and a third sleep. Of the rest only one has its manifests. */
    @Test
    void justEnoughTrueShardsAndOneTrueManifestGiveAVolume() {
        var packing = new PackingLedger(1, new TestGenesis(new NetworkSize(4, 15, 4)).with(LATER));
        packing.payFor(8000);
        packing.awaitSwept();
        List<SimNode> all = packing.ledger.storage();
        SimNode reader = all.get(5);
        Map<Name, SimFiles.Contents> before = reader.disk().copy().files();
        var adversary = new SimAdversary(packing.world);
        all.subList(0, 5).forEach(liar -> adversary.begin(Tactic.usual(Lie.CORRUPT), liar));
        all.subList(6, 10).forEach(SimNode::crash);
        packing.world
                .links()
                .drop(sent ->
                        sent.carries(StorageMessage.Pieces.class) || sent.carries(StorageMessage.StripePieces.class));
        for (SimNode holder : all.subList(10, 14)) {
            holder.disk().files().setRoom(0);
            removeAll(holder, Packs.MANIFESTS);
        }

        List<Name> lost = before.keySet().stream()
                .filter(name -> name.kind().equals(Packs.PACK) || name.number() == 2)
                .toList();
        reader.crash();
        lost.forEach(reader.disk().files()::remove);
        reader.start();

        packing.world.runUntil(() -> reader.disk().files().durable().keySet().containsAll(lost), 120_000);
        assertThat(reader.disk().files().durable()).containsAllEntriesOf(before);
        assertThat(reader.monitor().metric("alarm.wrong_file"))
                .as("false batches that only the last check met")
                .isZero();
    }

    @Test
    void aCharterThatPrunesGivesOldVolumesTheirManifestsAndLeavesTheirFilesAlone() {
        var packing = new PackingLedger(1, NetworkSize.SMALL);
        packing.payFor(4000);
        List<SimNode> holders = packing.ledger.storage();
        long volumes = packing.awaitPacked(holders);
        SimNode node = holders.getFirst();
        Map<Name, SimFiles.Contents> before = node.disk().copy().files();
        assertThat(before.keySet()).noneMatch(name -> name.kind().equals(Packs.MANIFESTS));

        packing.ledger
                .replacing(List.of())
                .change(terms -> terms.withPruning(LATER))
                .enact();

        packing.world.runUntil(() ->
                holders.stream().allMatch(holder -> holder.monitor().metric("volumes_given_manifests") >= volumes));
        packing.ledger.checkers().pruned().rebuildFirst(volumes);
        before.forEach((name, file) ->
                assertThat(node.disk().files().durable().get(name)).isSameAs(file));
        assertThat(node.monitor().metric("volumes_repaired")).isZero();
    }

    @ParameterizedTest
    @CsvSource({"manifests, 0", "manifests, -1", "packs, 0", "proofs, 0"})
    void aBadSectorInAnyFileIsMended(String kind, int offset) {
        var packing = new PackingLedger(1, new TestGenesis(NetworkSize.SMALL).with(LATER));
        packing.payFor(3000);
        packing.awaitPacked(packing.ledger.storage());
        SimNode node = packing.ledger.storage().getLast();
        Map<Name, SimFiles.Contents> before = node.disk().copy().files();

        node.disk().files().rot(new Name(kind, 1), offset);

        packing.world.runUntil(() -> !node.disk().hasRot());
        assertThat(node.disk().files().durable()).containsAllEntriesOf(before);
    }

    /** B3051. Just one peer has packed the backlog, so only the silent one could vouch for its manifests. */
    @Test
    void aSilentHolderDoesNotMakePackingFallBehind() {
        var packing = new PackingLedger(1, new TestGenesis(NetworkSize.SMALL).with(LATER));
        List<SimNode> holders = packing.ledger.storage();
        packing.world
                .links()
                .drop(sent ->
                        sent.from().equals(holders.getFirst()) && sent.carries(StorageMessage.PiecesAnswer.class));

        holders.subList(2, 4).forEach(holder -> holder.disk().files().setRoom(0));
        packing.payFor(16_000);
        long volumes = packing.awaitPacked(holders.subList(1, 2));
        SimNode late = holders.get(2);
        late.disk().files().setRoom(Long.MAX_VALUE);
        packing.world.runUntil(() -> late.monitor().metric("volumes_packed") > 0);

        assertThat(packing.world.reaches(() -> late.monitor().metric("volumes_packed") >= volumes, 800 * volumes))
                .as("it packs faster than a busy chain closes volumes")
                .isTrue();
    }

    /** The chaos seed 50000146. The holder can fall back on no pieces. */
    @Test
    void aHolderReadsShardsWhosePartsComeInTheWrongOrder() {
        var packing = new PackingLedger(1, new TestGenesis(NetworkSize.SMALL).with(LATER));
        for (int sent = 0; sent < 3000; sent++) {
            int payer = sent % TestGenesis.MEMBERS;
            var _ = packing.ledger.submit(packing.ledger.transfer(payer, payer + 1, 1), Simulation.TIMEOUT_MILLIS);
        }
        packing.world.runFor(10_000);
        packing.awaitSwept();
        SimNode reader = packing.ledger.storage().getLast();
        Map<Name, SimFiles.Contents> before = reader.disk().copy().files();
        assertThat(before).anySatisfy((name, file) -> {
            assertThat(name.kind()).isEqualTo(Packs.PACK);
            assertThat(file.bytes().length()).isGreaterThan(StorageMessage.ShardPart.MAX_BYTES);
        });
        packing.world
                .links()
                .drop(sent ->
                        sent.carries(StorageMessage.Pieces.class) || sent.carries(StorageMessage.StripePieces.class));
        packing.world
                .links()
                .delay(sent -> sent.message() instanceof StorageMessage.ShardPart part && part.offset() == 0 ? 30 : 0);

        reader.crash();
        removeAll(reader, Packs.PACK);
        reader.start();

        packing.world.runUntil(() -> reader.disk().files().durable().keySet().containsAll(before.keySet()));
        assertThat(reader.disk().files().durable()).containsAllEntriesOf(before);
    }

    private static void removeAll(SimNode node, String kind) {
        SimFiles files = node.disk().files();
        List.copyOf(files.durable().keySet()).stream()
                .filter(name -> name.kind().equals(kind))
                .forEach(files::remove);
    }
}

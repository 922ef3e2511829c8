package granary.storage.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.batch.BatchCode;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.genesis.Pruning;
import granary.protocol.message.StorageMessage;
import granary.protocol.stripe.Shard;
import granary.protocol.stripe.StripeManifest;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.check.PrunedHistory;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A volume of several stripes, with batches that an honest ledger does not have, is pruned and then repaired like any other. */
class PrunedOddVolumesTest {
    private static final int VOLUME_BLOCKS = 128;

    private final StorageLayer layer = new StorageLayer(
            new TestGenesis(StorageLayer.MEDIUM).withVolumeBlocks(VOLUME_BLOCKS).with(Pruning.withFirst(2, 0)), 0);
    private final List<SimNode> holders = layer.honest();

    /** Half of the holders have their pieces of the uncertified batch, which is enough to rebuild it, and the others have none. */
    @Test
    void everyHolderCanLoseItsDiskInTurn() {
        var pruned = new PrunedHistory(layer.world, layer.chain::block);
        layer.world.observe(pruned);
        layer.world.allowWaitsOf(120_000);
        Certified wronglyCoded = HandCut.wronglyCoded(layer, 0).order(holders);
        HandCut uncertified = HandCut.of(layer, 0);
        uncertified.sendTo(holders.subList(0, 6));
        layer.world.runFor(300);
        layer.chain.append(
                layer.world.wallMillis() + 1,
                new AvailabilityCertificate(List.of(uncertified.signedHeader()), List.of(), List.of()));
        for (int count = 0; count < 20; count++) {
            var bytes = new byte[BatchHeader.MAX_LENGTH];
            layer.world.random().nextBytes(bytes);
            HandCut.of(layer, 0, HandCut.code(layer).encode(bytes)).order(holders);
            layer.world.runFor(500);
        }
        layer.chain.append(layer.world.wallMillis() + 1, List.of(wronglyCoded));
        assertThat(layer.chain.tip().height()).isLessThan(VOLUME_BLOCKS);
        layer.await(() -> holders.stream().allMatch(holder -> holder.monitor().metric("proof_files_deleted") > 0));

        for (SimNode holder : holders) {
            holder.wipe();
            layer.awaitReady(List.of(holder));
        }

        assertThat(pruned.prunedVolumes()).isPositive();
        assertThat(layer.read(wronglyCoded)).isEqualTo(new Rejected<>(Fault.BAD_CODING));
    }

    @Test
    void anUncertifiedBatchThatNobodyCanRebuildDoesNotHoldUpItsVolume() {
        var pruned = new PrunedHistory(layer.world, layer.chain::block);
        layer.world.allowWaitsOf(120_000);
        HandCut uncertified = HandCut.of(layer, 0);
        uncertified.sendTo(holders.subList(0, 2));
        layer.world.runFor(300);
        layer.chain.append(
                layer.world.wallMillis() + 1,
                new AvailabilityCertificate(List.of(uncertified.signedHeader()), List.of(), List.of()));

        layer.await(() -> holders.stream().allMatch(holder -> holder.monitor().metric("volumes_packed") > 0));

        pruned.rebuildFirst(1);
    }

    /** B3050. Four liars, who are enough to give a stripe, offer one holder a manifest that includes the uncertified batch. */
    @Test
    void liarsCannotGiveHonestHoldersDifferentManifests() {
        var lying = new StorageLayer(layer.world.keys(), 0, 1, 2, 3);
        SimNode fooled =
                lying.honest().stream().min(Comparator.comparing(SimNode::id)).orElseThrow();
        HandCut uncertified = HandCut.of(lying, 0);
        lying.chain.append(
                lying.world.wallMillis() + 1,
                new AvailabilityCertificate(List.of(uncertified.signedHeader()), List.of(), List.of()));
        lying.world
                .links()
                .drop(sent -> sent.from().isHonest()
                        && sent.to().equals(fooled)
                        && sent.carries(StorageMessage.ShardPart.class));
        for (int rank = 0; rank < 4; rank++) {
            ScriptedMachine liar = lying.liar(rank);
            int seat = lying.ranked(rank).index();
            liar.on(StorageMessage.ShardRequest.class, (reader, request) -> {
                if (reader.equals(fooled.id()) && request.height() == VOLUME_BLOCKS) {
                    shardWith(lying, uncertified, seat)
                            .inParts(request.request())
                            .forEach(part -> liar.send(reader, part));
                }
            });
        }

        lying.world.runUntil(
                () -> lying.honest().stream()
                        .allMatch(holder -> holder.monitor().metric("volumes_packed") > 0),
                120_000);

        new PrunedHistory(lying.world, lying.chain::block).rebuildFirst(1);
    }

    private static Shard shardWith(StorageLayer layer, HandCut batch, int seat) {
        BatchCode code = HandCut.code(layer);
        List<Block> blocks = LongStream.rangeClosed(1, VOLUME_BLOCKS)
                .mapToObj(layer.chain::block)
                .toList();
        var manifest = new StripeManifest.Builder(code, blocks);
        manifest.add(batch.header(), batch.coded());
        var shard = new LayoutWriter()
                .raw(code.onePieceOf(new LayoutWriter().each(blocks).toArray(), seat))
                .raw(batch.coded()
                        .pieces()
                        .get(code.pieceOf(seat, batch.header().id()))
                        .data()
                        .array());
        return new Shard(manifest.build(), Bytes.wrap(shard.toArray()));
    }
}

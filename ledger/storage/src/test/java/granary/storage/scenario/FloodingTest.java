package granary.storage.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.Principal;
import granary.protocol.genesis.Timing;
import granary.protocol.message.StorageMessage.Acknowledged;
import granary.protocol.message.StorageMessage.Forwarded;
import granary.protocol.message.StorageMessage.Store;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.TestGenesis;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a holder takes from a lane whose batches are never ordered, and what that costs the other lanes. */
class FloodingTest {
    private static final int STEP_MILLIS = 20;
    private static final int PLACES = 64;
    private static final MemberId FLOODER = new MemberId(4);

    @Test
    void floodersGetTheirOwnPlacesAndDelayNoOtherLane() {
        var layer = new StorageLayer(StorageLayer.MEDIUM, 0, 4, 10, 11);
        List<Principal> flooders = List.of(layer.ranked(0), layer.ranked(4), new MemberId(0), FLOODER);
        var junk = new ArrayList<HandCut>();
        var transfers = new ArrayList<Bytes>();

        for (int step = 0; step < 200; step++) {
            for (Principal lane : flooders) {
                junk.add(HandCut.in(layer, lane));
                junk.getLast().sendTo(layer.honest());
            }
            transfers.add(layer.submitTransfer(1 + step % 3));
            layer.world.runFor(STEP_MILLIS);
            assertThat(step < 10 || layer.isCertified(transfers.get(step - 10))).isTrue();
            if (step == 149) {
                assertThat(signed(junk, layer.node(1))).as("of 600 in 3 s").isEqualTo(flooders.size() * PLACES);
            }
        }

        assertThat(layer.node(1).monitor().metric("batches_cut")).isGreaterThanOrEqualTo(39);
        assertThat(HandCut.in(layer, new MemberId(1)).isSignedBy(layer.node(1))).isTrue();
    }

    /** B3262. The flooders keep within their quotas, which come to 80 MiB here. */
    @Test
    void whileTheDiskPausesOnlySoManyBytesWaitForItAndAQuietLaneStillGetsIn() {
        StorageLayer layer = withLongLifetime();
        BatchCode.Coded full = full(layer);
        SimNode holder = layer.node(1);
        var flood = new ArrayList<HandCut>();
        List<Principal> flooders = List.of(layer.ranked(0), new MemberId(0), new MemberId(1), new MemberId(2), FLOODER);
        holder.disk().pauseFor(3000);

        for (int round = 0; round < PLACES; round++) {
            for (Principal lane : flooders) {
                flood.add(HandCut.in(layer, lane, full));
                flood.getLast().sendTo(List.of(holder));
            }
            layer.world.runFor(STEP_MILLIS);
        }
        HandCut quiet = HandCut.in(layer, new MemberId(3), full);
        quiet.sendTo(List.of(holder));
        layer.world.runFor(4000);

        int pieceBytes = quiet.pieceOf(holder).data().length();
        assertThat(signed(flood, holder) * pieceBytes).isBetween(32L << 20, 33L << 20);
        assertThat(quiet.wasSignedBy(holder)).isTrue();
        assertThat(flood.getLast().isSignedBy(holder))
                .as("a deferred piece that comes again")
                .isTrue();
    }

    @Test
    void aLaneThatNeverOrdersItsBatchesFillsItsQuotaAndNotTheDisk() {
        StorageLayer layer = withLongLifetime();
        BatchCode.Coded full = full(layer);

        assertThat(signedOf(layer, 100, 100, () -> HandCut.of(layer, 0, full)))
                .as("32 MiB of full batches")
                .isEqualTo(PLACES);
        assertThat(layer.takesTransfer(2)).isTrue();

        layer.world.runFor(layer.lifetimeMillis());
        assertThat(HandCut.of(layer, 0, full).isSignedBy(layer.node(1))).isTrue();
    }

    @Test
    void beyondASendWindowAMembersFullBatchesComeInOnlyAtItsReservedRateWhileOthersSend() {
        StorageLayer layer = withLongLifetime();
        BatchCode.Coded full = full(layer);
        Supplier<HandCut> batch = () -> HandCut.in(layer, FLOODER, full);
        for (int tick = 0; tick < 50; tick++) {
            layer.world.after(100L * tick, () -> layer.submitTransfer(1));
        }
        int perSecond = layer.world.genesis().capacity().reservationOf(FLOODER.index());
        long inOneSecond = Math.ceilDiv(perSecond, batch.get().header().weight());

        assertThat(signedOf(layer, 50, 20, batch)).as("of 50 in a second").isBetween(16L, 18 + inOneSecond);
        assertThat(signedOf(layer, 100, 20, batch)).as("of 100 more").isBetween(inOneSecond, 3 * inOneSecond);
    }

    @Test
    void junkHoldsItsPlacesAWholeLifetimeHoweverSoonItSaysThatItExpires() {
        StorageLayer layer = withLongLifetime();
        BatchCode.Coded coded = HandCut.of(layer, 0).coded();
        Supplier<HandCut> shortLived =
                () -> HandCut.in(layer, FLOODER, coded, layer.world.wallMillis(), layer.world.wallMillis() + 500);

        assertThat(signedOf(layer, 290, 100, shortLived)).isEqualTo(PLACES);

        layer.world.runFor(2000);
        assertThat(shortLived.get().isSignedBy(layer.node(1))).isTrue();
    }

    @Test
    void aRestartFreesNoPlaceAndAnOrderedBatchFreesOne() {
        StorageLayer layer = withLongLifetime();
        Certified first = HandCut.in(layer, FLOODER).certify(layer.honest());
        assertThat(signedOf(layer, 70, 100, () -> HandCut.in(layer, FLOODER))).isEqualTo(PLACES - 1);
        layer.node(1).restart();
        layer.awaitWorking(layer.node(1));
        assertThat(signedOf(layer, 5, 100, () -> HandCut.in(layer, FLOODER))).isZero();

        layer.chain.see(first);
        layer.world.runFor(1000);

        assertThat(signedOf(layer, 5, 100, () -> HandCut.in(layer, FLOODER))).isEqualTo(1);
    }

    @Test
    void thinBatchesAreHeldToTwelveASecondEvenWhenTheyAreOrdered() {
        StorageLayer layer = withLongLifetime();
        var batches = new ArrayList<HandCut>();

        for (int step = 0; step < 500; step++) {
            batches.add(HandCut.in(layer, FLOODER));
            batches.getLast().sendTo(layer.honest());
            layer.world.runFor(STEP_MILLIS);
            batches.stream()
                    .filter(batch -> batch.promises().size() == 3)
                    .forEach(batch -> layer.chain.see(batch.certify(List.of())));
        }

        assertThat(signed(batches, layer.node(1))).as("a burst of 32, and 10 s").isBetween(150L, 153L);
    }

    @Test
    void aFullBatchIsSignedAlthoughSmallOnesHaveSpentTheBatchRate() {
        var layer = new StorageLayer(StorageLayer.SMALL, 0);
        HandCut full = HandCut.of(layer, 0, full(layer));
        IntStream.range(0, 40).forEach(_ -> HandCut.of(layer, 0).sendTo(List.of(layer.node(1))));
        layer.world.runFor(3);

        assertThat(full.isSignedBy(layer.node(1))).isTrue();
        assertThat(layer.node(1).monitor().metric("pieces_deferred")).isPositive();
    }

    @Test
    void headersThatClaimFullBatchesAndBringNoPieceTakeNoPlace() {
        StorageLayer layer = withLongLifetime();
        BatchCode.Coded full = full(layer);
        SimNode holder = layer.node(1);

        long signed = signedOf(layer, 60, 50, () -> {
            for (Principal lane : List.of(layer.ranked(0), FLOODER)) {
                long nowMillis = layer.world.wallMillis();
                HandCut claim = HandCut.in(layer, lane, full, nowMillis - 1, nowMillis + 1000);
                Piece own = claim.pieceOf(holder);
                var tiny = new Piece(own.index(), Bytes.wrap(new byte[1]), own.path());
                layer.ownerOf(lane).send(holder.id(), new Store(claim.signedHeader(), tiny));
            }
            return HandCut.of(layer, 0, full);
        });

        assertThat(signed).isEqualTo(60);
    }

    @Test
    void aLaneHasOnePlaceInEachAcknowledgementAndATicksLanesShareOne() {
        var layer = new StorageLayer(StorageLayer.SMALL, 0);
        layer.world.runFor(Math.floorMod(-layer.world.wallMillis(), 100));

        IntStream.of(4, 4, 4, 0, 1, 2)
                .forEach(member -> HandCut.in(layer, new MemberId(member)).sendTo(List.of(layer.node(1))));
        layer.world.runFor(100);

        assertThat(layer.chain.orderers().getFirst().received(Acknowledged.class))
                .map(message -> message.acknowledgement().batches().size())
                .containsExactlyInAnyOrder(4, 1, 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLaneWithABacklogIsAcknowledgedApartTwiceASecondAndDelaysNoOther(boolean fullBatches) {
        StorageLayer layer = withLongLifetime();
        BatchCode.Coded junk = fullBatches ? full(layer) : HandCut.of(layer, 0).coded();
        var flooded = new ArrayList<HandCut>();
        int firstCounted = fullBatches ? 18 : 49;

        for (int tick = 0; tick < firstCounted + 15; tick++) {
            flooded.add(HandCut.in(layer, FLOODER, junk));
            flooded.getLast().sendTo(List.of(layer.node(1)));
            HandCut honest = HandCut.in(layer, new MemberId(0));
            honest.sendTo(layer.honest());
            layer.world.runFor(100);
            layer.world.runUntil(() -> honest.promises().size() == 3, 20);
            layer.chain.see(honest.certify(List.of()));
        }
        layer.world.runFor(700);

        assertThat(flooded).allMatch(batch -> batch.wasSignedBy(layer.node(1)));
        assertThat(flooded.subList(firstCounted, flooded.size()).stream()
                        .map(batch ->
                                batch.promises().get(layer.node(1).id().index()).ids())
                        .distinct())
                .hasSizeBetween(3, 4)
                .allMatch(ids -> ids.stream()
                        .allMatch(id -> flooded.stream()
                                .anyMatch(batch -> batch.header().id().equals(id))));
    }

    @Test
    void junkThatIsNeverOrderedTakesLittleOfTheExecutorsLinks() {
        StorageLayer layer = withLongLifetime();
        BatchCode.Coded full = full(layer);

        for (int step = 0; step < 30; step++) {
            HandCut.in(layer, FLOODER, full).sendTo(layer.honest());
            layer.world.runFor(100);
        }

        assertThat(layer.chain.executors().getFirst().received(Forwarded.class))
                .flatExtracting(Forwarded::pieces)
                .as("at most the two plain pieces of six batches")
                .hasSizeBetween(6, 12);
    }

    @Test
    void whileBlocksAreLateALaneHasOneBlocksWeightForwardedAndNoMore() {
        StorageLayer layer = withLongLifetime();
        BatchCode.Coded full = full(layer);
        layer.chain.setRunning(false);
        long stoppedMillis = layer.world.wallMillis();
        layer.world.runFor(9000);

        for (int step = 0; step < 30; step++) {
            HandCut.in(layer, FLOODER, full, stoppedMillis - step, stoppedMillis + 20_000)
                    .sendTo(layer.honest());
            layer.world.runFor(100);
        }

        assertThat(layer.chain.executors().getFirst().received(Forwarded.class))
                .flatExtracting(Forwarded::pieces)
                .as("three honest holders, and sixteen batches")
                .hasSize(48);
    }

    @Test
    void aLaneThatIsNeverOrderedHasNoMoreForwardedThanIsReservedForIt() {
        var keys = new TestGenesis(StorageLayer.SMALL, Timing.STANDARD, 5);
        Capacity usual = keys.genesis().capacity();
        List<Integer> standard = Collections.nCopies(usual.reservations().size(), 2000);
        var layer = new StorageLayer(keys.with(new Capacity(usual.perSecond(), standard, usual.dispersers())), 0);
        BatchCode.Coded full = full(layer);

        for (int step = 0; step < 30; step++) {
            HandCut.in(layer, FLOODER, full).sendTo(layer.honest());
            layer.world.runFor(100);
        }

        assertThat(layer.chain.executors().getFirst().received(Forwarded.class))
                .flatExtracting(Forwarded::pieces)
                .as("at most the two plain pieces of one batch")
                .hasSizeBetween(1, 2);
    }

    private static StorageLayer withLongLifetime() {
        return new StorageLayer(new TestGenesis(StorageLayer.SMALL, Timing.STANDARD, 5), 0);
    }

    private static BatchCode.Coded full(StorageLayer layer) {
        return HandCut.code(layer).encode(new byte[BatchHeader.MAX_LENGTH]);
    }

    /** Sends so many batches to the holder at rank 1, and counts those that it signs for. */
    private static long signedOf(StorageLayer layer, int count, int gapMillis, Supplier<HandCut> next) {
        var batches = new ArrayList<HandCut>();
        for (int i = 0; i < count; i++) {
            batches.add(next.get());
            batches.getLast().sendTo(List.of(layer.node(1)));
            layer.world.runFor(gapMillis);
        }
        layer.world.runFor(200);
        return signed(batches, layer.node(1));
    }

    private static long signed(List<HandCut> batches, SimNode holder) {
        return batches.stream().filter(batch -> batch.wasSignedBy(holder)).count();
    }
}

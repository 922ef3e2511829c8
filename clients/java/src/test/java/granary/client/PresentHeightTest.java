package granary.client;

import static granary.client.SampleGenesis.GENESIS;
import static org.assertj.core.api.Assertions.assertThat;

import granary.client.peer.Floor;
import granary.client.read.PresentHeight;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.message.ChainMessage.Tip;
import granary.protocol.message.ChainMessage.TipRequest;
import java.util.ArrayList;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Block 90 is saved, so nine logs have it. Four of those nine lie, and the four other executors lag. */
class PresentHeightTest {
    private final ScriptedExecutors executors = new ScriptedExecutors(SampleGenesis.VERIFIER);
    private final Floor floor = new Floor();
    private final PresentHeight present = new PresentHeight(GENESIS, executors, executors, floor, this::fetchSeal);
    private final Set<Long> rounds = new TreeSet<>();
    private IntToLongFunction delayMillis = _ -> 1;

    @Test
    void oneHonestLogAmongTheFirstNineAnswersIsEnough() {
        assertThat(present(executor -> executor < 8 ? tip(40, 21) : executor == 8 ? tip(90, 21) : null))
                .contains(90L);
    }

    @Test
    void theLiarsAndTheLaggardsAloneSetNoFloor() {
        assertThat(present(executor -> executor < 8 ? tip(40, 21) : null)).isEmpty();
    }

    @Test
    void aLiarCannotRaiseTheFloorOutOfReach() {
        assertThat(present(executor -> executor < 4 ? tip(1_000_000, 20) : tip(90, 21)))
                .contains(90L);
    }

    /** A recovery gave up that block, or forking orderers made it (B844). */
    @Test
    void norCanItWithATrueFinalizationOfAnotherBranch() {
        assertThat(present(executor -> executor < 4 ? tip(1_000_000, 21) : tip(90, 21)))
                .contains(90L);
    }

    @Test
    void anAnswerToAnotherQuestionDoesNotCount() {
        assertThat(present(_ -> nonce -> tip(40, 21).apply(nonce - 1))).isEmpty();
    }

    /** B2523. The client has entered its epoch a second time. */
    @Test
    void norOneToAnEarlierInstance() {
        var earlier = new PresentHeight(GENESIS, executors, executors, floor, this::fetchSeal);
        var _ = executors.<Optional<Long>>answerTo(
                (_, answer) -> earlier.raiseFloor(100, answer), (_, asked) -> rounds.add(((TipRequest) asked).nonce()));
        long oldNonce = rounds.iterator().next();

        present.succeed(earlier);

        assertThat(present(_ -> _ -> tip(40, 21).apply(oldNonce))).isEmpty();
    }

    @Test
    void norWhileTheOthersThatCouldStandInForItAreSlow() {
        delayMillis = executor -> executor < 9 ? 1 : 2000;

        assertThat(present(executor -> tip(executor == 0 ? 1_000_000 : 90, 21))).contains(90L);
    }

    @Test
    void callersThatComeDuringARoundShareTheNext() {
        var floors = new ArrayList<Optional<Long>>();
        IntStream.range(0, 100).forEach(_ -> present.raiseFloor(ScriptedExecutors.TIMEOUT_MILLIS, floors::add));

        assertThat(present(_ -> tip(90, 21))).contains(90L);
        assertThat(floors).hasSize(100).containsOnly(Optional.of(90L));
        assertThat(rounds).hasSize(2);
    }

    private Optional<Long> present(IntFunction<LongFunction<Tip>> tips) {
        return executors.answerTo(
                (_, answer) -> present.raiseFloor(ScriptedExecutors.TIMEOUT_MILLIS, answer), (executor, message) -> {
                    long nonce = ((TipRequest) message).nonce();
                    rounds.add(nonce);
                    Optional.ofNullable(tips.apply(executor.index()))
                            .ifPresent(tip -> executors.after(
                                    delayMillis.applyAsLong(executor.index()),
                                    () -> present.reply(executor, tip.apply(nonce))));
                });
    }

    /** Gives the lowest seal that was asked for, if there is one. */
    private void fetchSeal(long height, Runnable ended) {
        if (height <= 90) {
            executors.after(1, () -> {
                floor.raise(height);
                ended.run();
            });
        }
    }

    private static LongFunction<Tip> tip(long height, int voters) {
        var header = new BlockHeader(height, height, height - 1, Hash.ZERO, height, Hash.ZERO);
        Vote vote = Vote.toFinalize(height, header.digest());
        var signatures = new CommitteeSignatures(IntStream.range(0, voters)
                .mapToObj(index -> new CommitteeSignatures.Entry(
                        index, SampleGenesis.signer("ordering:" + index).sign(GENESIS.bytesToSign(vote))))
                .toList());
        return nonce -> new Tip(nonce, header, new VoteCertificate(vote, signatures), null);
    }
}

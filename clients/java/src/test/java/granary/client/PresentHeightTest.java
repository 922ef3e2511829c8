package granary.client;

import static granary.client.SampleGenesis.GENESIS;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.message.ChainMessage.Tip;
import granary.protocol.message.ChainMessage.TipRequest;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Block 90 is saved, so nine logs have it. Four of those nine lie, and the four other executors lag. */
class PresentHeightTest {
    private final ScriptedExecutors executors = new ScriptedExecutors(SampleGenesis.VERIFIER);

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

    private Optional<Long> present(IntFunction<LongFunction<Tip>> tips) {
        return executors.answerTo(
                (client, answer) -> client.raiseFloorToPresent(ScriptedExecutors.TIMEOUT_MILLIS, answer),
                (executor, message) -> Optional.ofNullable(tips.apply(executor.index()))
                        .ifPresent(tip -> executors.say(executor, tip.apply(((TipRequest) message).nonce()))));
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

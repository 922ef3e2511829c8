package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.client.answer.Answer;
import granary.client.file.EvidenceFile;
import granary.client.file.FileVerdict;
import granary.client.file.ReceiptFile;
import granary.protocol.chain.Vote;
import granary.protocol.codec.MalformedException;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signed;
import granary.protocol.port.NodeIdentity;
import granary.protocol.transaction.Transaction;
import granary.protocol.verify.Verifier;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.TestGenesis;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Receipts and evidence as files, checked with genesis alone. */
class ProofFilesTest {
    private final Stage stage = new Stage(NetworkSize.SMALL, TestGenesis.SHORT_TIMING);
    private final Verifier verifier = stage.keys.verifier();
    private final Transaction paid = stage.transfer(500);
    private final ReceiptFile receipt = new ReceiptFile(paid, ((Answer.Saved) stage.answerTo(paid)).proof());
    private final String json = receipt.toJson(stage.genesis);

    @Test
    void receiptProvesItsTransfer() {
        assertThat(ReceiptFile.check(json, verifier)).isEqualTo(new FileVerdict.Genuine<>(receipt));
        assertThat(json).contains("\"outcome\" : \"settled\"", "\"amount\" : 500");
    }

    @Test
    void noLetterOrDigitOfAReceiptCanBeChanged() {
        assertEveryCharacterMatters(json, text -> ReceiptFile.check(text, verifier));
    }

    @Test
    void changedFieldIsNamed() {
        assertThat(ReceiptFile.check(json.replace("\"settled\"", "\"expired\""), verifier))
                .isEqualTo(new FileVerdict.NotGenuine<>("\"outcome\" is \"expired\", but the proof shows \"settled\""));
    }

    @Test
    void fieldsCannotBeAddedOrRepeated() {
        assertThat(ReceiptFile.check("{\"paid\": 9," + json.substring(1), verifier))
                .isInstanceOf(FileVerdict.NotGenuine.class);
        assertThatThrownBy(() -> ReceiptFile.check("{\"height\": 9," + json.substring(1), verifier))
                .isInstanceOf(MalformedException.class);
    }

    @Test
    void receiptProvesNothingOfAnotherTransactionOrNetwork() {
        Transaction sameId = stage.keys.transfer(paid.key().id(), 0, 1, 501);
        for (Transaction other : List.of(stage.transfer(500), sameId)) {
            assertThat(ReceiptFile.check(new ReceiptFile(other, receipt.proof()).toJson(stage.genesis), verifier))
                    .isEqualTo(new FileVerdict.NotGenuine<>("the result is that of another transaction"));
        }
        assertThat(ReceiptFile.check(json, new TestGenesis(NetworkSize.FULL).verifier()))
                .isInstanceOf(FileVerdict.NotGenuine.class);
    }

    @Test
    void lateConflictReadsAsARefusal() {
        stage.world.runFor(20_000);
        Transaction other = stage.keys.transfer(paid.key().id(), 0, 1, 501);
        var file = new ReceiptFile(other, ((Answer.Saved) stage.answerTo(other)).proof());

        assertThat(file.toJson(stage.genesis)).contains("refused:conflict").doesNotContain("settled");
        assertThat(ReceiptFile.check(file.toJson(stage.genesis), verifier)).isEqualTo(new FileVerdict.Genuine<>(file));
        assertEveryCharacterMatters(file.toJson(stage.genesis), text -> ReceiptFile.check(text, verifier));
    }

    @Test
    void evidenceHoldsOnlyAsItWasWrittenAndOnlyAgainstTheGuilty() {
        NodeIdentity orderer = stage.keys.identity(NodeId.ordering(2));
        Signed<Vote> vote = orderer.signed(Vote.toFinalize(7, stage.genesis.network()));
        var guilty = new EvidenceFile(new Evidence.ConflictingVotes(vote, orderer.signed(Vote.toNullify(7))));
        var innocent = new EvidenceFile(new Evidence.ConflictingVotes(vote, orderer.signed(Vote.toNullify(8))));

        assertThat(EvidenceFile.check(guilty.toJson(stage.genesis), verifier))
                .isEqualTo(new FileVerdict.Genuine<>(guilty));
        assertThat(EvidenceFile.check(innocent.toJson(stage.genesis), verifier))
                .isInstanceOf(FileVerdict.NotGenuine.class);
        assertEveryCharacterMatters(guilty.toJson(stage.genesis), text -> EvidenceFile.check(text, verifier));
    }

    /** B3361. */
    @Test
    void evidenceOfAnEpochThatTheReaderLacksIsNotCalledFalse() {
        NodeIdentity orderer = stage.keys.identity(NodeId.ordering(2));
        long view = Epoch.openingViewOf(1) + 7;
        var votes = new Evidence.ConflictingVotes(
                orderer.signed(Vote.toFinalize(view, stage.genesis.network())), orderer.signed(Vote.toNullify(view)));
        String text = new EvidenceFile(votes).toJson(stage.genesis).replaceFirst("\\{", "{\"epoch\": 1,");

        assertThat(EvidenceFile.check(text, verifier)).isInstanceOf(FileVerdict.LacksHandover.class);
    }

    private static void assertEveryCharacterMatters(String text, Function<String, FileVerdict<?>> check) {
        for (int at = 0; at < text.length(); at++) {
            if (Character.isLetterOrDigit(text.charAt(at))) {
                String changed = text.substring(0, at) + (text.charAt(at) == '1' ? '2' : '1') + text.substring(at + 1);
                assertThat(check.apply(changed)).as(changed).isInstanceOf(FileVerdict.NotGenuine.class);
            }
        }
    }
}

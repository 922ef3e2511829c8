package granary.member.charter;

import static granary.member.charter.AmendmentDraftTest.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.charter.Amendment;
import granary.protocol.charter.AmendmentRefusal;
import granary.protocol.charter.AmendmentRefusal.Reason;
import granary.protocol.charter.Charter;
import granary.protocol.charter.SignedAddress;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Ed25519;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.membership.Directory;
import granary.protocol.message.DirectoryContents;
import granary.protocol.verify.Verifier;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** B3244 and B3245. Nodes may lie, or run a release that judges a charter differently. */
class CharterAmongReleasesTest {
    private static final long DEADLINE_MILLIS = 1_800_000_000_000L;
    private static final long NOW_MILLIS = DEADLINE_MILLIS - 1000;
    private static final Optional<AmendmentRefusal> PENDING = Optional.empty();
    private static final Optional<AmendmentRefusal> TAKEN = Reason.BAD_MEMBERS.because("the name Bank is taken");

    private final Genesis genesis = AmendmentDraftTest.genesis("harvest").atVersion(2);
    private final Verifier verifier = new Verifier(genesis, Ed25519.SCHEME);
    private final Directory empty = Directory.of(verifier);
    private final AmendmentDraft activation = signed(draft("Bank", DEADLINE_MILLIS));

    @Test
    void nobodyDraftsOrSignsAnActivationThatTheOldReleaseRefuses() {
        assertThat(activation.refusal(NOW_MILLIS)).map(AmendmentRefusal::reason).contains(Reason.BAD_VERSION);
        assertThat(draft("Auditor", DEADLINE_MILLIS).refusal(NOW_MILLIS)).isEmpty();
    }

    @Test
    void aCharterThatAnHonestNodeHasTakenIsPendingHoweverManyRefuseIt() {
        assertThat(standing(empty, List.of(PENDING, PENDING, TAKEN, TAKEN, TAKEN, TAKEN)))
                .isEqualTo(new CharterStanding.Pending());
    }

    /** B3351. Only the liars have answered in time. */
    @Test
    void theWordOfAsManyNodesAsMayLieSettlesNothing() {
        for (Optional<AmendmentRefusal> lie : List.of(PENDING, TAKEN, Reason.TOO_FEW_SIGNATURES.because("1"))) {
            var answers = Map.of(NodeId.ordering(0), lie, NodeId.storage(0), lie, NodeId.execution(0), lie);

            assertThat(CharterStanding.of(activation, empty.with(activation.amendment()), answers, NOW_MILLIS))
                    .isInstanceOf(CharterStanding.Unknown.class);
        }
    }

    @Test
    void aRefusalThatTheSubmitterCannotConfirmIsNotFinal() {
        assertThat(standing(empty, List.of(TAKEN, TAKEN))).isEqualTo(new CharterStanding.Unknown(TAKEN));
    }

    @Test
    void aLapseCountsOnlyIfTheNodesAgreeWithTheSubmittersClock() {
        Optional<AmendmentRefusal> lapsed = Reason.STALE.because("its deadline has passed");

        assertThat(CharterStanding.of(activation, empty, byNode(List.of(PENDING, PENDING)), DEADLINE_MILLIS + 1))
                .isEqualTo(new CharterStanding.Pending());
        assertThat(CharterStanding.of(
                        activation, empty, byNode(List.of(lapsed, lapsed, lapsed, PENDING)), DEADLINE_MILLIS + 1))
                .isEqualTo(new CharterStanding.Refused(lapsed.orElseThrow()));
    }

    /** B3395. The nodes that answer may have missed the enactment. */
    @Test
    void aLapseIsNotFinalOnTheWordOfFewerOrderersThanAQuorum() {
        Optional<AmendmentRefusal> lapsed = Reason.STALE.because("its deadline has passed");

        assertThat(CharterStanding.of(activation, empty, byNode(List.of(lapsed, lapsed)), DEADLINE_MILLIS + 1))
                .isEqualTo(new CharterStanding.Unknown(lapsed));
    }

    /** B3393. The nodes that answer may have missed the charters before it. */
    @Test
    void aCharterOfALaterEpochIsNotCalledRefused() {
        Charter first = activation.charter();
        var second = new AmendmentDraft(
                verifier,
                Amendment.unsigned(
                        new Charter(first.network(), first.epoch() + 1, first.hash(), DEADLINE_MILLIS, first.terms())),
                List.of());
        Optional<AmendmentRefusal> early = Reason.STALE.because("it is for epoch 2, but the next epoch is 1");

        assertThat(CharterStanding.of(second, empty, byNode(List.of(early, early, early)), NOW_MILLIS))
                .isEqualTo(new CharterStanding.Unknown(early));
    }

    /** B3395. Other nodes may have enacted it before its rival came. */
    @Test
    void anOvertakenCharterIsNotCalledRefused() {
        Directory later =
                empty.with(signed(draft("Auditor", DEADLINE_MILLIS + 1)).amendment());

        Optional<AmendmentRefusal> overtaken = later.refusalAsOvertaken(activation.charter());

        assertThat(overtaken).isPresent();
        assertThat(CharterStanding.byDirectory(activation, later, NOW_MILLIS)).isEmpty();
        assertThat(standing(later, List.of(overtaken, overtaken, overtaken, overtaken)))
                .isEqualTo(new CharterStanding.Unknown(overtaken));
    }

    @Test
    void liarsWhoAgreeDoNotOutvoteHonestNodesThatCountDifferently() {
        Optional<AmendmentRefusal> lie = Reason.FORGED.because("no");
        Reason tooFew = Reason.TOO_FEW_SIGNATURES;

        assertThat(standing(
                        empty,
                        List.of(lie, lie, PENDING, tooFew.because("1"), tooFew.because("2"), tooFew.because("3"))))
                .isInstanceOf(CharterStanding.NeedsSignatures.class);
    }

    /** A later release may allow that name. */
    @Test
    void signedTermsThatThisReleaseRefusesDoNotSpoilTheRestOfADirectory() {
        AmendmentDraft odd = draft("a=b", DEADLINE_MILLIS);
        SignedAddress moved = SignedAddress.sign(genesis, key(NodeId.storage(1).toString()), 1, "elsewhere", 7100);

        Directory merged = empty.with(pageOf(signed(odd).amendment(), moved));

        assertThat(merged.amendment()).isEmpty();
        assertThat(merged.signedAddressOf(moved.key())).contains(moved);
        assertThatThrownBy(() -> empty.with(pageOf(odd.signedWith(key("Bank")).amendment(), moved)))
                .isInstanceOf(MalformedException.class);
    }

    private static DirectoryContents pageOf(Amendment amendment, SignedAddress address) {
        return new DirectoryContents(List.of(), amendment, List.of(address));
    }

    private CharterStanding standing(Directory known, List<Optional<AmendmentRefusal>> answers) {
        return CharterStanding.of(activation, known, byNode(answers), NOW_MILLIS);
    }

    /** The orderers answer first, and then the storage nodes. */
    private Map<NodeId, Optional<AmendmentRefusal>> byNode(List<Optional<AmendmentRefusal>> answers) {
        var byNode = new TreeMap<NodeId, Optional<AmendmentRefusal>>();
        answers.forEach(answer -> byNode.put(genesis.terms().seated().get(byNode.size()), answer));
        return byNode;
    }

    private AmendmentDraft draft(String observer, long deadlineMillis) {
        var observing = new MemberChange(
                List.of(), Map.of(), Set.of(), Map.of(observer, key("reader").publicKey()));
        return AmendmentDraft.of(
                verifier,
                TermsChange.of(new TreeMap<>(), OptionalInt.empty(), observing, OptionalInt.of(3)),
                List.of(),
                deadlineMillis);
    }

    private static AmendmentDraft signed(AmendmentDraft draft) {
        return draft.signedWith(key("Bank")).signedWith(key("Mill")).signedWith(key("Silo"));
    }
}

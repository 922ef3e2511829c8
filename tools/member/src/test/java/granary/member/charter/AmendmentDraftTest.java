package granary.member.charter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.charter.AmendmentRefusal;
import granary.protocol.charter.SignedAddress;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.OpeningAccountsDigest;
import granary.protocol.genesis.Pruning;
import granary.protocol.genesis.Seat;
import granary.protocol.genesis.Timing;
import granary.protocol.membership.Directory;
import granary.protocol.verify.Verifier;
import granary.runtime.KeyFile;
import granary.runtime.SetupException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AmendmentDraftTest {
    private static final List<String> NAMES = List.of("Bank", "Exchange", "Mill", "Silo");
    private static final long DEADLINE_MILLIS = 1_800_000_000_000L;

    @TempDir
    Path dir;

    private final Genesis genesis = genesis("harvest");

    @Test
    void anExpelledDispersersMembersGetAnotherAndTheSignerIsTold() {
        AmendmentDraft draft =
                draft(TermsChange.of(new TreeMap<>(Map.of(NodeId.storage(0), Seat.VACANT)), OptionalInt.empty()));

        assertThat(draft.refusal(DEADLINE_MILLIS)).isEmpty();
        assertThat(draft.summary().changes())
                .containsExactly(
                        "storage:0 is expelled. It is the node of Bank with the key " + genesis.keyOf(NodeId.storage(0))
                                + ".",
                        "For Bank, Mill, the disperser goes from storage:0 to storage:1.");
        assertThat(draft.summary().inWords())
                .contains(
                        "The storage layer would have 3 nodes in 4 seats, work while 3 of them do, and survive 0 faulty.");
    }

    @Test
    void aNewMemberGetsTheMeanReservationAndTheSpareStays() {
        var admission = new MemberChange(
                List.of(new Member(
                        "Orchard", key("orchard").publicKey(), key("its vote").publicKey())),
                Map.of(),
                Set.of(),
                Map.of());
        AmendmentDraft draft = draft(TermsChange.of(new TreeMap<>(), OptionalInt.empty(), admission));

        assertThat(draft.refusal(DEADLINE_MILLIS)).isEmpty();
        assertThat(draft.summary().changes())
                .contains(
                        "Orchard is admitted as member 4. It may open accounts, issue assets and sign charters.",
                        "For Bank, Exchange, Mill, Silo, the reservation goes from 900 a second to 720 a second.",
                        "For Orchard, the reservation goes from none to 720 a second.");
    }

    @Test
    void aClientKeyThatStillGovernsIsReplacedInBothRoles() {
        PublicKey next = key("next").publicKey();
        var rotation = new MemberChange(List.of(), Map.of("Mill", next), Set.of(), Map.of());

        assertThat(rotation.appliedTo(genesis.terms()).members().get(2)).isEqualTo(new Member("Mill", next, next));
    }

    @Test
    void pruningIsToldAndNeedsMoreArchiversThanMayLie() {
        TermsChange nothing = TermsChange.of(new TreeMap<>(), OptionalInt.empty());
        AmendmentDraft sound = draft(nothing.withPruning(_ -> Pruning.withFirst(2, 60)));

        assertThat(sound.refusal(DEADLINE_MILLIS)).isEmpty();
        assertThat(sound.summary().changes())
                .containsExactly(
                        "Pruning changes. The archivers execution:0,execution:1 keep all history. Other nodes may prune what is 60 s old.");
        assertThat(draft(nothing.withPruning(_ -> Pruning.withFirst(1, 60))).refusal(DEADLINE_MILLIS))
                .map(AmendmentRefusal::reason)
                .contains(AmendmentRefusal.Reason.BAD_PARAMETERS);
    }

    /** B3353. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void anArchiverIsExpelledWithOrWithoutASpare(int archivers) {
        var pruning = new Verifier(genesis.with(Pruning.withFirst(archivers, 60)), Ed25519.SCHEME);
        var expulsion = TermsChange.of(new TreeMap<>(Map.of(NodeId.execution(0), Seat.VACANT)), OptionalInt.empty());

        AmendmentDraft draft = AmendmentDraft.of(pruning, expulsion, List.of(), DEADLINE_MILLIS);

        assertThat(draft.refusal(DEADLINE_MILLIS)).isEmpty();
        assertThat(draft.charter().terms().pruning().archivers())
                .isEqualTo(archivers == 3 ? List.of(1, 2) : List.of(0, 1));
    }

    @Test
    void nobodySignsForAVersionThatItsReleaseLacks() {
        AmendmentDraft draft =
                draft(TermsChange.of(new TreeMap<>(), OptionalInt.empty(), MemberChange.NONE, OptionalInt.of(5)));

        assertThat(draft.summary().changes())
                .singleElement()
                .asString()
                .startsWith("The protocol goes from version 4 to version 5.");
        assertThat(draft.refusal(DEADLINE_MILLIS))
                .map(AmendmentRefusal::reason)
                .contains(AmendmentRefusal.Reason.UNSUPPORTED);
        assertThatThrownBy(() -> genesis.terms().withVersion(256 + 2)).hasMessageContaining("0 to 255");
    }

    @Test
    void aMemberCannotBeRemovedWhileItHasNodes() {
        var removal = new MemberChange(List.of(), Map.of(), Set.of("Mill"), Map.of());

        assertThat(draft(TermsChange.of(new TreeMap<>(), OptionalInt.empty(), removal))
                        .refusal(DEADLINE_MILLIS))
                .map(AmendmentRefusal::reason)
                .contains(AmendmentRefusal.Reason.BAD_MEMBERS);
    }

    @Test
    void everyChangeOfAMembersTermsIsTold() {
        PublicKey offline = key("offline").publicKey();
        var change = new TermsChange(
                new TreeMap<>(),
                Map.of(),
                OptionalInt.of(2000),
                Map.of("Mill", 7),
                Map.of("Silo", Capacity.OWN_LANE),
                Map.of("Bank", 5),
                Map.of("Bank", 6),
                Map.of("Exchange", offline),
                MemberChange.NONE,
                OptionalInt.empty(),
                UnaryOperator.identity());

        assertThat(draft(change).summary().changes())
                .containsExactlyInAnyOrder(
                        "The capacity goes from 4,000 to 2,000 transfers a second.",
                        "For Bank, Exchange, Silo, the reservation goes from 900 a second to 450 a second.",
                        "For Mill, the reservation goes from 900 a second to 7 a second.",
                        "For Silo, the disperser goes from storage:2 to its own lane.",
                        "For Bank, the limit on accounts goes from 100,000 to 5.",
                        "For Bank, the limit on holds goes from 20,000 to 6.",
                        "For Exchange, the governance key goes from %s to %s."
                                .formatted(key("Exchange").publicKey(), offline));
    }

    @Test
    void seatsThatOnlyChangeOwnersAreTold() {
        NodeId first = NodeId.ordering(0);
        NodeId second = NodeId.ordering(1);
        var swapped = new TreeMap<>(
                Map.of(first, new Seat(1, genesis.keyOf(first)), second, new Seat(0, genesis.keyOf(second))));

        assertThat(draft(TermsChange.of(swapped, OptionalInt.empty())).summary().changes())
                .containsExactly(
                        "ordering:0 keeps its key, and passes from Bank to Exchange.",
                        "ordering:1 keeps its key, and passes from Exchange to Bank.");
    }

    @Test
    void signaturesOnSeparateCopiesAddUpAndOnlyGovernanceKeysSign() {
        AmendmentDraft draft = withCapacity(3000);
        for (String name : NAMES) {
            draft.signedWith(key(name)).write(dir.resolve(name));
        }

        AmendmentDraft gathered = Stream.of("Bank", "Silo", "Bank")
                .map(name -> AmendmentDraft.read(dir.resolve(name), genesis))
                .reduce(AmendmentDraft::and)
                .orElseThrow();

        assertThat(gathered.summary().unsigned()).containsExactly("Exchange", "Mill");
        assertThatThrownBy(() -> draft.signedWith(key("ordering:0")))
                .hasMessageContaining("no member's governance key");
        assertThatThrownBy(() -> draft.and(withCapacity(3001))).hasMessageContaining("different charters");
    }

    @Test
    void aDraftThatHasLapsedOrIsOfAnotherNetworkIsRefused() {
        Path file = dir.resolve("draft.json");
        withCapacity(3000).write(file);

        assertThat(AmendmentDraft.read(file, genesis).refusal(DEADLINE_MILLIS + 1))
                .map(AmendmentRefusal::reason)
                .contains(AmendmentRefusal.Reason.STALE);
        assertThat(AmendmentDraft.read(file, genesis("other")).refusal(DEADLINE_MILLIS))
                .map(AmendmentRefusal::reason)
                .contains(AmendmentRefusal.Reason.OTHER_NETWORK);
    }

    @Test
    void aNewDraftOutlastsThePendingAmendment() {
        AmendmentDraft signed = withCapacity(3000);
        for (String name : NAMES) {
            signed = signed.signedWith(key(name));
        }
        Directory calm = Directory.of(signed.verifier());
        Directory pending = calm.with(signed.amendment());

        assertThat(calm.overtakingDeadline(5)).isEqualTo(5);
        assertThat(pending.overtakingDeadline(5)).isEqualTo(DEADLINE_MILLIS + 1);
        assertThat(pending.overtakingDeadline(DEADLINE_MILLIS + 9)).isEqualTo(DEADLINE_MILLIS + 9);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "{}",
                "{\"amendment\":\"0\"}",
                "{\"amendment\":\"7fffffff\"}",
                "{\"amendment\":\"00000000000000\"}"
            })
    void aBrokenFileIsNamed(String contents) throws IOException {
        Path file = Files.writeString(dir.resolve("draft.json"), contents);

        assertThatThrownBy(() -> AmendmentDraft.read(file, genesis))
                .isInstanceOf(SetupException.class)
                .hasMessageStartingWith(file + " is not a usable amendment");
    }

    @Test
    void aNewcomersAddressCannotBeChangedOnItsWay() throws IOException {
        Path file = dir.resolve("newcomer.json");
        var newcomer = new Newcomer(
                NodeId.execution(4), 2, SignedAddress.sign(genesis, key("new"), 1, "e.mill.example", 7100));
        newcomer.write(file, genesis);
        assertThat(Newcomer.read(file, genesis)).isEqualTo(newcomer);

        Files.writeString(file, Files.readString(file).replace(":7100", ":7101"));

        assertThatThrownBy(() -> Newcomer.read(file, genesis)).hasMessageContaining("did not sign this address");
    }

    private AmendmentDraft withCapacity(int perSecond) {
        return draft(TermsChange.of(new TreeMap<>(), OptionalInt.of(perSecond)));
    }

    private AmendmentDraft draft(TermsChange change) {
        return AmendmentDraft.of(new Verifier(genesis, Ed25519.SCHEME), change, List.of(), DEADLINE_MILLIS);
    }

    static Genesis genesis(String name) {
        List<Member> members = NAMES.stream()
                .map(member -> new Member(member, key(member).publicKey()))
                .toList();
        List<Committee> committees = Stream.of(Layer.values())
                .map(layer -> new Committee(
                        layer,
                        IntStream.range(0, 4)
                                .mapToObj(index ->
                                        new Seat(index, key(layer + ":" + index).publicKey(), "host", 7100))
                                .toList()))
                .toList();
        return new Genesis(
                name,
                0,
                Timing.STANDARD,
                Capacity.sharedEqually(4000, 4, 2, 4),
                members,
                committees,
                new OpeningAccountsDigest(1, Hash.ZERO));
    }

    static Signer key(String name) {
        return Ed25519.SCHEME.signer(Arrays.copyOf(name.getBytes(StandardCharsets.UTF_8), KeyFile.BYTES));
    }
}

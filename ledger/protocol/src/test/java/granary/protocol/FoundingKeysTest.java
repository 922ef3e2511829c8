package granary.protocol;

import static granary.protocol.EpochSamples.agreed;
import static granary.protocol.EpochSamples.enact;
import static granary.protocol.EpochSamples.key;
import static granary.protocol.Samples.NOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.charter.Amendment;
import granary.protocol.charter.AmendmentRefusal;
import granary.protocol.charter.Charter;
import granary.protocol.charter.TermsCheck;
import granary.protocol.crypto.Ed25519;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.CharteredObserver;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.Seat;
import granary.protocol.genesis.SignedGenesis;
import granary.protocol.genesis.Terms;
import granary.protocol.genesis.Timing;
import granary.protocol.verify.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What version 3 adds to genesis: the declaration of a trial, governance keys, and members' observers. */
class FoundingKeysTest {
    private static final Path VECTORS = Path.of("../../docs/vectors");
    private static final List<Member> MEMBERS = IntStream.range(0, 5)
            .mapToObj(index -> new Member("Bank " + index, key("member:" + index), key("governance:" + index)))
            .toList();
    private static final Genesis GENESIS = genesis(MEMBERS, 4).withObserverKeys(Map.of(1, key("observer:1")));
    private static final Verifier VERIFIER = new Verifier(GENESIS, Ed25519.SCHEME);
    private static final Terms TERMS = GENESIS.terms();

    @TempDir
    Path folder;

    @Test
    void theVectorsAreUpToDate() throws IOException {
        Genesis greedy = genesis(MEMBERS, 3);
        String handover = HexFormat.of()
                .formatHex(enact(VERIFIER, TERMS).handover().orElseThrow().encode());
        var files = Map.of(
                "genesis.json", json(GENESIS),
                "handover.hex", handover + "\n",
                "trial.json", json(greedy.asTrial(true)),
                "undeclared-trial.json", json(greedy),
                "client-key-governs.json",
                        json(genesis(withClientKeysGoverning(), 4).asTrial(true)));
        for (Map.Entry<String, String> vector : files.entrySet()) {
            Path file = VECTORS.resolve("version-3").resolve(vector.getKey());
            if (Boolean.getBoolean("granary.rewriteVectors")) {
                Files.createDirectories(file.getParent());
                Files.writeString(file, vector.getValue());
            }
            assertThat(file).hasContent(vector.getValue());
        }
    }

    @Test
    void nobodyUsesAnUnsafeGenesisEvenIfAllHaveSignedIt() throws IOException {
        Genesis greedy = genesis(MEMBERS, 3);
        Genesis old = genesis(withClientKeysGoverning(), 3).atVersion(2);

        assertThatThrownBy(() -> agreedFrom(json(greedy)))
                .hasMessageContaining("Bank 0 owns 2 of the 4 ordering nodes");
        assertThatThrownBy(() ->
                        agreedFrom(json(genesis(withClientKeysGoverning(), 4).asTrial(true))))
                .hasMessageContaining("has no governance key");
        assertThat(agreedFrom(json(greedy.asTrial(true))).isTrial()).isTrue();
        assertThat(agreedFrom(json(old)).network()).isEqualTo(old.network());
    }

    @Test
    void theHashCoversAllThatIsNew() throws IOException {
        String json = json(GENESIS);
        String other = key("new").toString();

        assertThat(agreedFrom(json).terms()).isEqualTo(TERMS);
        assertThat(List.of(
                        json.replace(key("governance:2").toString(), other),
                        json.replace(key("observer:1").toString(), other),
                        json.replace("\"payment_keys\"", "\"trial\" : true, \"payment_keys\"")))
                .allSatisfy(changed ->
                        assertThatThrownBy(() -> agreedFrom(changed)).hasMessageContaining("has been changed"));
        assertThatThrownBy(() -> GENESIS.atVersion(2)).hasMessageContaining("before version 3");
        assertThatThrownBy(() -> GENESIS.withObserverKeys(Map.of(0, key("member:1"))))
                .hasMessageContaining("used twice");
    }

    @Test
    void aClientKeyHasNoVoteAndNoCharterGivesItOne() {
        Charter charter = agreed(VERIFIER, TERMS).charter();
        Amendment byGateway = Amendment.unsigned(charter).signedBy(GENESIS, 0, Samples.key("member:0"));

        assertThat(VERIFIER.charters().refusal(byGateway, NOW_MILLIS))
                .get()
                .asString()
                .startsWith("forged");
        assertThat(List.of(
                        TERMS.withMember(0, new Member("Bank 0", key("member:0"))),
                        admitting(TERMS, new Member("Orchard", key("new")))))
                .allSatisfy(terms -> assertThat(refusal(GENESIS, terms)).contains("needs a governance key"));
    }

    @Test
    void anObserverWithAMembersNameIsThatMembersAndHasANumberOfItsOwn() {
        Terms next = TERMS.withObservers(List.of(observer("Auditor", "auditor"), observer("Bank 1", "new")));
        Epoch later = enact(VERIFIER, next).epoch();

        assertThat(refusal(GENESIS, next)).isEmpty();
        assertThat(GENESIS.memberWith(key("observer:1"))).hasValue(1);
        assertThat(GENESIS.clients()).containsEntry(key("observer:1"), ClientId.FIRST_OBSERVER);
        assertThat(later.memberWith(key("new"))).hasValue(1);
        assertThat(later.memberWith(key("auditor"))).isEmpty();
        assertThat(later.clients()).doesNotContainKey(key("observer:1"));
        assertThat(refusal(later, admitting(next, new Member("Auditor", key("member:9"), key("governance:9")))))
                .endsWith("the name Auditor is taken");
    }

    @Test
    void onlyAPresentMemberHasAnObserverAndOnlyOneFromVersion3On() {
        Genesis old = genesis(withClientKeysGoverning(), 4).atVersion(2);
        List<CharteredObserver> own = List.of(observer("Bank 4", "new"));

        assertThat(refusal(old, old.terms().withObservers(own).withVersion(3))).isEmpty();
        assertThat(List.of(
                        refusal(old, old.terms().withObservers(own)),
                        refusal(
                                GENESIS,
                                TERMS.withObservers(own)
                                        .withMember(4, MEMBERS.get(4).removed())),
                        refusal(GENESIS, TERMS.withObservers(List.of(own.getFirst(), observer("Bank 4", "second"))))))
                .containsOnly("bad-members: the name Bank 4 is taken");
    }

    private static CharteredObserver observer(String name, String key) {
        return new CharteredObserver(name, key(key));
    }

    private static String refusal(Epoch present, Terms next) {
        return TermsCheck.refusal(present, next).map(AmendmentRefusal::toString).orElse("");
    }

    private static Terms admitting(Terms terms, Member member) {
        return terms.withMembers(
                Stream.concat(terms.members().stream(), Stream.of(member)).toList(), Capacity.standard(6, 4));
    }

    private static List<Member> withClientKeysGoverning() {
        return MEMBERS.stream()
                .map(member -> new Member(member.name(), member.clientKey()))
                .toList();
    }

    private Genesis agreedFrom(String json) throws IOException {
        return GenesisFile.readAgreed(Files.writeString(folder.resolve("genesis.json"), json));
    }

    private static String json(Genesis genesis) {
        return GenesisFile.toJson(SignedGenesis.byAll(
                genesis,
                MEMBERS.stream()
                        .map(member -> EpochSamples.signerOf(member.clientKey()))
                        .toList()));
    }

    /** So many of the members take each layer's four seats in turn. */
    private static Genesis genesis(List<Member> members, int owners) {
        List<Committee> committees = Stream.of(Layer.values())
                .map(layer -> new Committee(
                        layer,
                        IntStream.range(0, 4)
                                .mapToObj(index -> new Seat(index % owners, key(layer + ":" + index)))
                                .toList()))
                .toList();
        return new Genesis("five", NOW_MILLIS, Timing.STANDARD, members, committees, Samples.ACCOUNTS.pin())
                .atVersion(3);
    }
}

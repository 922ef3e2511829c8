package granary.member.ceremony;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.member.node.Address;
import granary.member.node.NodeConfig;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.SignedGenesis;
import granary.runtime.SetupException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Mostly what a dishonest assembler, a dishonest member or a careless operator might try. */
class CeremonyTest {
    private static final long NOW_MILLIS = 1_800_000_000_000L;

    @TempDir
    Path root;

    private final List<MemberFolder> members = new ArrayList<>();
    private MemberFolder bank;
    private Description own;

    @BeforeEach
    void fourMembersMakeTheirKeys() throws IOException {
        for (String name : List.of("Bank", "Exchange", "Mill", "Silo")) {
            members.add(member("harvest", name, "balance,key\n700,\n300,\n"));
        }
        bank = members.getFirst();
        own = bank.description();
    }

    @Test
    void theOrderOfTheDescriptionsChangesNothing() {
        assertThat(Proposal.assemble(descriptions().reversed(), NOW_MILLIS)
                        .genesis()
                        .network())
                .isEqualTo(honest().genesis().network());
    }

    @Test
    void theReviewShowsWhatEachMemberGets() {
        var review = new Review(honest(), NOW_MILLIS);

        assertThat(review.inWords())
                .contains("2 accounts, numbered 4 to 5, holding 1,000 in all", "storage:2     at Mill.example:7101")
                .contains("The 8 accounts open with 4,000 minor units");
        assertThat(review.warnings()).isEmpty();
    }

    @Test
    void theReviewShowsTheChosenCapacityLanesAndPace() {
        var lanes = new LaneChoices(Map.of("Mill", 6000), Map.of("Silo", 3, "Bank", Capacity.OWN_LANE));

        var review = new Review(
                Proposal.assemble(descriptions(), new NetworkTerms(10_000, 2, 200, 80), lanes, NOW_MILLIS), NOW_MILLIS);

        assertThat(review.proposal().genesis().capacity())
                .isEqualTo(new Capacity(10_000, List.of(1000, 1000, 6000, 1000), List.of(Capacity.OWN_LANE, 2, 0, 3)));
        assertThat(review.inWords())
                .contains("6,000 transfers a second reserved, sent first through storage:0", "sent in its own lane")
                .contains("up to 10,000 transfers a second, of which 9,000 are reserved")
                .contains("A tick lasts 200 ms", "at most 80 ms", "Each executor needs a heap of");
        assertThat(review.warnings()).isEmpty();
    }

    @Test
    void aReservationMustBeAMembersAndLeaveTheOthersSomething() {
        assertThatThrownBy(() -> withReservation("Nobody", 1)).hasMessageContaining("no member is called Nobody");
        assertThatThrownBy(() -> withReservation("Mill", 63_000)).hasMessageContaining("leave nothing");
    }

    @Test
    void anOwnerOfTooMuchAndAStartInTheFutureAreWarnedOf() {
        var nodes = new ArrayList<>(own.nodes());
        nodes.add(new Description.Node(
                Layer.ORDERING,
                new Address("Bank.example", 1),
                bank.accountsKey().publicKey()));
        Proposal greedy = withBankAs(new Description(own.network(), own.member(), nodes, own.accounts()));

        assertThat(String.join("\n", new Review(greedy, 0).warnings()))
                .contains("Bank owns 2 of the 5 ordering nodes", "the host Bank.example runs 2", "in the future");
    }

    @Test
    void aDescriptionCannotBeAlteredOrClaimAnothersKey() throws IOException {
        String text = Files.readString(bank.descriptionFile());
        Path forged = root.resolve("forged.json");
        for (String altered : List.of(text.replace(": 700", ": 701"), text.replace("Bank.example", "thief.example"))) {
            Files.writeString(forged, altered);
            assertThatThrownBy(() -> DescriptionFile.read(forged)).hasMessageContaining("has not signed it");
        }

        Description.Node millsNode = members.get(2).description().nodes().getFirst();
        var claim = new Description(own.network(), own.member(), List.of(millsNode), List.of());
        DescriptionFile.write(claim, List.of(bank.memberKey(), bank.memberKey()), forged);
        assertThatThrownBy(() -> DescriptionFile.read(forged))
                .hasMessageContaining(millsNode.key() + " has not signed");

        for (String broken : List.of("null", "[]", text.replace("\"proofs\" : [", "\"proofs\" : [ null,"))) {
            Files.writeString(forged, broken);
            assertThatThrownBy(() -> DescriptionFile.read(forged)).isInstanceOf(SetupException.class);
        }
    }

    @Test
    void aMemberSignsNothingButItsOwnPartUnchanged() {
        var thief = members.get(1).accountsKey().publicKey();
        Description.Node first = own.nodes().getFirst();
        List<Description> cheats = List.of(
                new Description(own.network(), new Member("Bank", thief), own.nodes(), own.accounts()),
                withFirstNode(new Description.Node(first.layer(), first.address(), thief)),
                withFirstNode(new Description.Node(first.layer(), new Address("thief.example", 1), first.key())),
                withFirstAccount(new Description.Account(thief, 700)),
                withFirstAccount(new Description.Account(bank.accountsKey().publicKey(), 699)));

        assertThat(cheats)
                .allSatisfy(cheat -> assertThat(bank.sign(withBankAs(cheat))).isNotEmpty());
        assertThat(bank.signatureFile()).doesNotExist();
        assertThat(bank.sign(honest())).isEmpty();
        assertThat(bank.signatureFile()).exists();
    }

    @Test
    void descriptionsThatDoNotFitTogetherAreRefused() throws IOException {
        List<Description> twice =
                Stream.concat(descriptions().stream(), Stream.of(own)).toList();
        List<Description> stray =
                List.of(own, member("another", "Farm", "balance,key\n").description());
        Description tooRich =
                withFirstAccount(new Description.Account(own.member().clientKey(), Long.MAX_VALUE));

        assertThatThrownBy(() -> Proposal.assemble(twice, NOW_MILLIS)).hasMessageContaining("used twice");
        assertThatThrownBy(() -> Proposal.assemble(stray, NOW_MILLIS)).hasMessageContaining("not 'harvest'");
        assertThatThrownBy(() -> withBankAs(tooRich)).hasMessageContaining("add up to more");
    }

    @Test
    void badInputMakesNoKeysAndKeysAreNeverOverwritten() throws IOException {
        Path latin1 = Files.writeString(root.resolve("latin1.csv"), "balance,key\n5,é\n", StandardCharsets.ISO_8859_1);
        assertThatThrownBy(() ->
                        MemberFolder.create(root.resolve("Farm"), "harvest", "Farm", List.of(), Optional.of(latin1)))
                .hasMessageContaining("is not UTF-8 text");
        assertThatThrownBy(() -> member("harvest", "Farm", "balance,key\n" + "9".repeat(20) + ",\n"))
                .hasMessageContaining("too large");
        assertThatThrownBy(() -> member("harvest", "Farm", "balance,key\n5,\n1,000\n"))
                .hasMessageContaining("line 3");
        assertThatThrownBy(() -> member("harvest", "Farm\u001b[2K", "balance,key\n"))
                .hasMessageContaining("printable");
        assertThat(root.resolve("Farm")).doesNotExist();
        assertThatThrownBy(() -> member("harvest", "Bank", "balance,key\n")).hasMessageContaining("exists already");
        assertThat(bank.description()).isEqualTo(own);
    }

    @Test
    void aSignatureCountsOnlyForItsOwnGenesisAndMember() throws IOException {
        Proposal later = Proposal.assemble(descriptions(), NOW_MILLIS + 1);
        assertThat(bank.sign(later)).isEmpty();
        Path file = bank.signatureFile();
        SignedGenesis unsigned = honest().signed();

        assertThatThrownBy(() -> SignatureFile.addTo(unsigned, file)).hasMessageContaining("another genesis");
        Files.writeString(
                file,
                Files.readString(file)
                        .replace(
                                later.genesis().network().toString(),
                                unsigned.genesis().network().toString()));
        assertThatThrownBy(() -> SignatureFile.addTo(unsigned, file)).hasMessageContaining("is false");
    }

    @Test
    void aMemberJoinsOneNetworkAndOnlyOnceAllHaveSigned() {
        Path unsigned = root.resolve("genesis.json");
        honest().write(unsigned);
        assertThatThrownBy(() -> bank.join(unsigned)).hasMessageContaining("lacks a valid signature");

        bank.join(agreed(honest()));
        assertThatThrownBy(() -> bank.join(agreed(Proposal.assemble(descriptions(), NOW_MILLIS + 1))))
                .hasMessageContaining("has joined another network");
    }

    @Test
    void aNodeGetsAFirstRecordOnceAndNeverAfterAReplacement() {
        bank.join(agreed(honest()));
        NodeId orderer = NodeId.ordering(0);
        NodeId executor = NodeId.execution(0);

        folder(orderer, "first").create();
        folder(orderer, "second").replace();
        folder(executor, "third").replace();

        assertThat(root.resolve("first/data/db")).isNotEmptyDirectory();
        assertThat(root.resolve("second/data")).isEmptyDirectory();
        assertThat(NodeConfig.read(root.resolve("second/node.toml"))
                        .files()
                        .identity()
                        .self())
                .isEqualTo(orderer);
        assertThatThrownBy(folder(orderer, "again")::create).hasMessageContaining("created before");
        assertThatThrownBy(folder(executor, "again")::create).hasMessageContaining("created before");
        assertThatThrownBy(() -> folder(NodeId.ordering(1), "again")).hasMessageContaining("is not yours");
    }

    @Test
    void aFolderThatOthersCanEnterIsRefused() throws IOException {
        assertThat(MemberFolder.open(bank.dir()).description()).isEqualTo(own);

        Files.setPosixFilePermissions(bank.dir(), PosixFilePermissions.fromString("rwxr-x---"));

        assertThatThrownBy(() -> MemberFolder.open(bank.dir())).hasMessageContaining("chmod 700");
    }

    private MemberFolder member(String network, String name, String accounts) throws IOException {
        List<Site> sites = Stream.of(Layer.values())
                .map(layer -> new Site(layer, new Address(name + ".example", 7100 + layer.ordinal())))
                .toList();
        Path list = Files.writeString(root.resolve("accounts.csv"), accounts);
        return MemberFolder.create(root.resolve(name), network, name, sites, Optional.of(list));
    }

    private NodeFolder folder(NodeId node, String name) {
        return new NodeFolder(bank, node, root.resolve(name), false);
    }

    private List<Description> descriptions() {
        return members.stream().map(MemberFolder::description).toList();
    }

    private Proposal honest() {
        return withBankAs(own);
    }

    private Proposal withReservation(String member, int perSecond) {
        var lanes = new LaneChoices(Map.of(member, perSecond), Map.of());
        return Proposal.assemble(descriptions(), NetworkTerms.STANDARD, lanes, NOW_MILLIS);
    }

    private Proposal withBankAs(Description description) {
        return Proposal.assemble(replacingFirst(descriptions(), description), NOW_MILLIS);
    }

    private Description withFirstNode(Description.Node node) {
        return new Description(own.network(), own.member(), replacingFirst(own.nodes(), node), own.accounts());
    }

    private Description withFirstAccount(Description.Account account) {
        return new Description(own.network(), own.member(), own.nodes(), replacingFirst(own.accounts(), account));
    }

    private static <T> List<T> replacingFirst(List<T> list, T first) {
        return Stream.concat(Stream.of(first), list.stream().skip(1)).toList();
    }

    private Path agreed(Proposal proposal) {
        SignedGenesis signed = proposal.signed();
        for (MemberFolder member : members) {
            assertThat(member.sign(proposal)).isEmpty();
            signed = SignatureFile.addTo(signed, member.signatureFile());
        }
        Path file = root.resolve("genesis.json");
        new Proposal(signed, proposal.accounts()).write(file);
        return file;
    }
}

package granary.member.ceremony;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.custody.KeyFiles;
import granary.custody.KeyProtection;
import granary.execution.HeapRequirement;
import granary.execution.index.IndexMode;
import granary.files.settings.HostAndPort;
import granary.member.accounts.FoundingHoldings;
import granary.member.accounts.ListedAccount;
import granary.member.accounts.ListedAsset;
import granary.member.charter.AmendmentDraft;
import granary.member.charter.Newcomer;
import granary.member.charter.TermsChange;
import granary.member.node.NodeConfig;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Pruning;
import granary.protocol.genesis.RecordLimits;
import granary.protocol.genesis.SignedGenesis;
import granary.protocol.membership.Directory;
import granary.protocol.register.OpeningAccounts.Opening;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Goods;
import granary.protocol.transaction.Keyring;
import granary.runtime.DirectoryFile;
import granary.runtime.DirectorySource;
import granary.runtime.SetupException;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Mostly what a dishonest assembler, a dishonest member or a careless operator might try. */
class CeremonyTest {
    private static final String HEADER = "serial,asset,balance\n";
    private static final long NOW_MILLIS = 1_800_000_000_000L;

    @TempDir
    Path root;

    private final List<MemberFolder> members = new ArrayList<>();
    private MemberFolder bank;
    private MemberDescription own;

    @BeforeEach
    void fourMembersMakeTheirKeys() throws IOException {
        for (String name : List.of("Bank", "Exchange", "Mill", "Silo")) {
            members.add(member("harvest", name, HEADER + "0,USD,7.00\n1,USD,3\n"));
        }
        bank = members.getFirst();
        own = bank.description();
    }

    @Test
    void theOrderOfTheDescriptionsChangesNothing() {
        assertThat(assemble(descriptions().reversed(), NOW_MILLIS).genesis().network())
                .isEqualTo(honest().genesis().network());
    }

    @Test
    void theReviewShowsWhatEachMemberGets() {
        var review = new GenesisSummary(honest(), NOW_MILLIS);

        assertThat(review.inWords())
                .contains("2 accounts holding 10.00 USD@2", "storage:2     at Mill.example:7101")
                .contains("room for 100,000 accounts and 20,000 holds. Its serial S is the account 4 S + 2")
                .contains("USD@0 is issued by Bank with account 0, which thereby owes 10.00 US dollar.");
        assertThat(review.warnings()).isEmpty();
    }

    @Test
    void grainAndAnotherMembersDollarsAreFoundedUnderTheirKeys() throws IOException {
        PublicKey first = members.get(1).accountsKey().publicKey();
        PublicKey second = members.get(2).accountsKey().publicKey();
        Path assets = Files.writeString(
                root.resolve("grain.csv"),
                "issuer,code,scale,commodity,grade,crop_year,measure\n7,WHEAT,1,wheat,No. 2,2026,bushel\n");
        Path accounts = Files.writeString(
                root.resolve("farmers.csv"),
                "serial,asset,balance,keys,threshold\n7,WHEAT,20.5,,\n3,USD@Bank,1.25,%s %s,2\n"
                        .formatted(first, second));
        MemberFolder wharf = MemberFolder.create(
                root.resolve("Wharf"),
                "harvest",
                "Wharf",
                List.of(),
                source(assets, accounts),
                KeyProtection.NONE,
                Optional.empty());

        GenesisProposal proposal = joinedBy(wharf);

        assertThat(proposal.accounts().stream())
                .contains(
                        new Opening(19, AssetId.parse("USD@0"), new Keyring(2, List.of(first, second)), 125),
                        new Opening(
                                39,
                                AssetId.parse("WHEAT@4"),
                                Keyring.of(wharf.accountsKey().publicKey()),
                                205));
        assertThat(wharf.sign(proposal)).isEmpty();
        assertThat(new GenesisSummary(proposal, NOW_MILLIS).inWords())
                .contains("owes 11.25 US dollar", "owes 20.5 bushel of wheat, No. 2, 2026");
    }

    @Test
    void theReviewShowsTheChosenCapacityLanesAndPace() {
        var lanes = new LaneChoices(Map.of("Mill", 6000), Map.of("Silo", 3, "Bank", Capacity.OWN_LANE));

        var review = new GenesisSummary(
                GenesisProposal.assemble(descriptions(), new NetworkTerms(10_000, 2, 200, 80), lanes, NOW_MILLIS),
                NOW_MILLIS);

        assertThat(review.proposal().genesis().capacity())
                .isEqualTo(new Capacity(10_000, List.of(1000, 1000, 6000, 1000), List.of(Capacity.OWN_LANE, 2, 0, 3)));
        assertThat(review.inWords())
                .contains("6,000 transfers a second reserved, sent first through storage:0", "sent in its own lane")
                .contains("up to 10,000 transfers a second, of which 9,000 are reserved")
                .contains("A tick lasts 200 ms", "at most 80 ms", "Each executor needs a heap of");
        assertThat(review.warnings()).isEmpty();
    }

    @Test
    void theHeapHasRoomForTheKeysOfTheFoundingAccounts() {
        var eight = new Keyring(
                1,
                IntStream.range(0, Keyring.MAX_KEYS)
                        .mapToObj(key -> PublicKey.of(
                                ByteBuffer.allocate(PublicKey.BYTES).putInt(key).array()))
                        .toList());
        GenesisProposal many = withBankAs(withHoldings(
                own.holdings().assets(),
                IntStream.range(0, 20_000)
                        .mapToObj(serial -> new ListedAccount(serial, "USD", eight, "0"))
                        .toList(),
                RecordLimits.STANDARD));

        HeapRequirement needed = HeapRequirement.of(many.genesis(), many.accounts());

        assertThat(needed.mebibytes())
                .isGreaterThan(HeapRequirement.of(honest().genesis()).mebibytes()
                        + (many.accounts().packed().length() >> 20))
                .isLessThanOrEqualTo(HeapRequirement.atMost(many.genesis()).mebibytes());
        assertThat(new GenesisSummary(many, NOW_MILLIS).inWords()).contains(needed.inWords());
    }

    @Test
    void aReservationMustBeAMembersAndLeaveTheOthersSomething() {
        assertThatThrownBy(() -> withReservation("Nobody", 1)).hasMessageContaining("no member is called Nobody");
        assertThatThrownBy(() -> withReservation("Mill", 63_000)).hasMessageContaining("leave nothing");
    }

    @Test
    void anOwnerOfTooMuchIsRefusedUnlessGenesisDeclaresATrial() {
        var nodes = new ArrayList<>(own.nodes());
        nodes.add(new MemberDescription.Node(
                Layer.ORDERING,
                new HostAndPort("Bank.example", 1),
                bank.accountsKey().publicKey()));
        GenesisProposal greedy = withBankAs(
                new MemberDescription(own.network(), own.member(), own.observerKey(), nodes, own.holdings()));
        MemberFolder mill = members.get(2);

        assertThat(mill.sign(greedy))
                .singleElement()
                .asString()
                .contains("Bank owns 2 of the 5 ordering nodes", "not declared a trial");
        assertThat(mill.signatureFile()).doesNotExist();
        assertThat(mill.sign(greedy.asTrial())).isEmpty();
        assertThat(String.join("\n", new GenesisSummary(greedy.asTrial(), 0).warnings()))
                .contains(
                        "TRIAL",
                        "Bank owns 2 of the 5 ordering nodes",
                        "the host Bank.example runs 2",
                        "in the future");
    }

    @Test
    void aMemberVotesWithAKeyThatIsNotInItsFolder() throws IOException {
        Genesis genesis = honest().genesis();
        PublicKey governing = genesis.members().getFirst().governanceKey();

        assertThat(bank.votingKeyFile(genesis)).isEqualTo(root.resolve("Bank.governance.key"));
        assertThat(KeyFiles.read(bank.votingKeyFile(genesis)).publicKey()).isEqualTo(governing);
        try (Stream<Path> files = Files.walk(bank.dir())) {
            assertThat(files.filter(file -> file.toString().endsWith(".key"))
                            .map(file -> KeyFiles.read(file).publicKey()))
                    .contains(genesis.observerKeyOf(0).orElseThrow())
                    .doesNotContain(governing);
        }
    }

    /** A member that joins again, to take in new addresses, reads the description that it wrote years ago. */
    @Test
    void aDescriptionOfRelease04IsStillReadButFoundsNothing() throws URISyntaxException {
        MemberDescription old = MemberDescriptionFile.read(
                Path.of(getClass().getResource("description-0.4.json").toURI()));

        assertThat(old.member().governsByClientKey()).isTrue();
        assertThatThrownBy(() -> withBankAs(old))
                .hasMessageContaining("an earlier release made the description of Bank");
    }

    @Test
    void aDescriptionCannotBeAlteredOrClaimAnothersKey() throws IOException {
        String text = Files.readString(bank.descriptionFile());
        Path forged = root.resolve("forged.json");
        for (String altered :
                List.of(text.replace("\"7.00\"", "\"7.01\""), text.replace("Bank.example", "thief.example"))) {
            Files.writeString(forged, altered);
            assertThatThrownBy(() -> MemberDescriptionFile.read(forged)).hasMessageContaining("has not signed it");
        }

        MemberDescription.Node millsNode = members.get(2).description().nodes().getFirst();
        var claim = new MemberDescription(
                own.network(), own.member(), own.observerKey(), List.of(millsNode), own.holdings());
        MemberDescriptionFile.write(claim, List.of(bank.memberKey(), bank.memberKey()), forged);
        assertThatThrownBy(() -> MemberDescriptionFile.read(forged))
                .hasMessageContaining(millsNode.key() + " has not signed");

        for (String broken : List.of("null", "[]", text.replace("\"proofs\" : [", "\"proofs\" : [ null,"))) {
            Files.writeString(forged, broken);
            assertThatThrownBy(() -> MemberDescriptionFile.read(forged)).isInstanceOf(SetupException.class);
        }
    }

    @Test
    void aMemberSignsNothingButItsOwnPartUnchanged() {
        var thief = members.get(1).accountsKey().publicKey();
        MemberDescription.Node first = own.nodes().getFirst();
        List<MemberDescription> cheats = List.of(
                withKeys(own.member().withClientKey(thief), own.observerKey()),
                withKeys(own.member().withGovernanceKey(thief), own.observerKey()),
                withKeys(own.member(), Optional.of(thief)),
                withFirstNode(new MemberDescription.Node(first.layer(), first.address(), thief)),
                withFirstNode(
                        new MemberDescription.Node(first.layer(), new HostAndPort("thief.example", 1), first.key())),
                withFirstAccount(new ListedAccount(0, "USD", Keyring.of(thief), "7.00")),
                withHoldings(own.holdings().assets(), own.holdings().accounts(), new RecordLimits(2, 0)),
                withHoldings(
                        List.of(new ListedAsset("USD", new Goods.Currency("US dollar", 2), 1, "0")),
                        own.holdings().accounts(),
                        RecordLimits.STANDARD),
                withFirstAccount(new ListedAccount(
                        0, "USD", Keyring.of(bank.accountsKey().publicKey()), "6.99")));

        assertThat(cheats)
                .allSatisfy(cheat -> assertThat(bank.sign(withBankAs(cheat))).isNotEmpty());
        assertThat(bank.signatureFile()).doesNotExist();
        assertThat(bank.sign(honest())).isEmpty();
        assertThat(bank.signatureFile()).exists();
    }

    @Test
    void anIssuerSignsForNoDebtThatItDidNotDescribe() throws IOException {
        MemberFolder thief = member("harvest", "Wharf", HEADER + "0,USD,0\n1,USD@Bank,1000000\n");

        assertThat(bank.sign(joinedBy(thief)))
                .containsExactly("other members open with 1,000,000.00 of your USD, but you described 0.00");
        assertThat(bank.signatureFile()).doesNotExist();
    }

    @Test
    void anIssuerSignsForExactlyWhatItSaidThatOthersHold() throws IOException {
        Path assets = Files.writeString(
                root.resolve("euros.csv"), "code,currency,scale,issuer,held_by_others\nEUR,euro,2,0,1.5\n");
        Path accounts = Files.writeString(root.resolve("issuer.csv"), HEADER + "0,EUR,9\n");
        MemberFolder issuer = MemberFolder.create(
                root.resolve("Treasury"),
                "harvest",
                "Treasury",
                List.of(),
                source(assets, accounts),
                KeyProtection.NONE,
                Optional.empty());
        members.add(issuer);
        members.add(member("harvest", "Farm", HEADER + "0,USD,0\n1,EUR@Treasury,1\n"));

        assertThat(issuer.sign(honest())).isNotEmpty();
        assertThat(issuer.sign(joinedBy(member("harvest", "Pier", HEADER + "0,USD,0\n1,EUR@Treasury,0.51\n"))))
                .isNotEmpty();
        assertThat(issuer.sign(joinedBy(member("harvest", "Quay", HEADER + "0,USD,0\n1,EUR@Treasury,0.50\n"))))
                .isEmpty();
    }

    @Test
    void aMemberWhoseNameIsANumberDoesNotTakeThatNumbersAssets() {
        var account = new ListedAccount(0, "USD@1", Keyring.of(own.member().clientKey()), "5");

        assertThat(account.assetId(2, List.of("1", "Bank", "Mill"))).isEqualTo(AssetId.parse("USD@1"));
    }

    @Test
    void descriptionsThatDoNotFitTogetherAreRefused() throws IOException {
        List<MemberDescription> twice =
                Stream.concat(descriptions().stream(), Stream.of(own)).toList();
        List<MemberDescription> stray =
                List.of(own, member("another", "Farm", HEADER + "0,USD,0\n").description());
        Keyring keys = Keyring.of(own.member().clientKey());
        MemberDescription unfounded = withFirstAccount(new ListedAccount(0, "EUR@Mill", keys, "1"));
        MemberDescription tooFine = withFirstAccount(new ListedAccount(0, "USD@Mill", keys, "0.001"));

        assertThatThrownBy(() -> assemble(twice, NOW_MILLIS)).hasMessageContaining("used twice");
        assertThatThrownBy(() -> assemble(stray, NOW_MILLIS)).hasMessageContaining("not 'harvest'");
        assertThatThrownBy(() -> withBankAs(unfounded))
                .hasMessageContaining(
                        "Bank's account with the serial 0, in EUR@Mill: that member founds no such asset");
        assertThatThrownBy(() -> withBankAs(tooFine)).hasMessageContaining("3 decimal places");
    }

    @Test
    void badInputMakesNoKeysAndKeysAreNeverOverwritten() throws IOException {
        Path latin1 = Files.writeString(
                root.resolve("latin1.csv"), "serial,asset,balance\n5,é,0\n", StandardCharsets.ISO_8859_1);
        assertThatThrownBy(() -> MemberFolder.create(
                        root.resolve("Farm"),
                        "harvest",
                        "Farm",
                        List.of(),
                        source(root.resolve("assets.csv"), latin1),
                        KeyProtection.NONE,
                        Optional.empty()))
                .hasMessageContaining("is not UTF-8 text");
        assertThatThrownBy(() -> member("harvest", "Farm", HEADER + "0,USD," + "9".repeat(19) + "\n"))
                .hasMessageContainingAll("line 2", "more than the largest amount");
        assertThatThrownBy(() ->
                        member("harvest", "Farm", HEADER + "0,USD,5\n1,USD,1,000\n0,USD,1\n2,EUR,0\n3,USD,0.001\n"))
                .hasMessageContainingAll(
                        "4 bad rows",
                        "line 3: 1,000 may be one number",
                        "line 4: line 2 has the same serial",
                        "line 5: you list no asset EUR",
                        "line 6: 0.001 has 3");
        assertThatThrownBy(() -> member("harvest", "Farm\u001b[2K", HEADER + "0,USD,0\n"))
                .hasMessageContaining("printable");
        assertThat(root.resolve("Farm")).doesNotExist();
        assertThatThrownBy(() -> member("harvest", "Bank", HEADER + "0,USD,0\n"))
                .hasMessageContaining("exists already");
        assertThat(bank.description()).isEqualTo(own);
    }

    @Test
    void aSignatureCountsOnlyForItsOwnGenesisAndMember() throws IOException {
        GenesisProposal later = assemble(descriptions(), NOW_MILLIS + 1);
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
        assertThatThrownBy(() -> bank.join(agreed(assemble(descriptions(), NOW_MILLIS + 1))))
                .hasMessageContaining("has joined another network");
    }

    @Test
    void aNodeGetsADiskHeaderOnceAndNeverAfterAReplacement() {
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

    /** B3352. */
    @Test
    void aNewcomerThatItsCharterMakesAnArchiverKeepsTheIndex() {
        var terms = new NetworkTerms(4000, 2, 100, 50, 8192, new Pruning(List.of(1, 2), 60));
        bank.join(agreed(
                GenesisProposal.assemble(descriptions(), terms, new LaneChoices(Map.of(), Map.of()), NOW_MILLIS)));
        var newcomer = new Newcomer(NodeId.execution(0), 0, bank.newNodeAt(HostAndPort.parse("bank.example:7200")));
        Directory founded = DirectorySource.of(bank.genesis()).directory();
        TermsChange change = TermsChange.of(
                        new TreeMap<>(Map.of(newcomer.seat(), newcomer.asSeat())), OptionalInt.empty())
                .withPruning(_ -> Pruning.withFirst(2, 60));
        AmendmentDraft draft = AmendmentDraft.of(
                founded.verifier(), change, List.of(newcomer), System.currentTimeMillis() + 3_600_000);
        for (MemberFolder member : members) {
            draft = draft.signedWith(KeyFiles.read(member.governanceKeyFile()));
        }
        DirectoryFile.write(
                DirectoryFile.beside(bank.genesisFile()),
                founded.with(draft.amendment()).with(draft.addresses()));

        NodeFolder joining = NodeFolder.ofNewcomer(bank, newcomer.seat(), root.resolve("newcomer"), false);
        joining.replace();

        assertThat(NodeConfig.read(joining.configFile()).indexing()).isEqualTo(IndexMode.KEEP);
    }

    @Test
    void anIssuersNumberIsRefusedAtEachStepSinceTheAssemblerDecidesWhomItMeans() {
        MemberDescription numbered = withFirstAccount(new ListedAccount(
                0, "USD@0", own.holdings().accounts().getFirst().keys(), "7.00"));

        assertThatThrownBy(() -> member("harvest", "Wharf", HEADER + "0,USD,1\n1,USD@0,5\n"))
                .hasMessageContainingAll("line 3", "by its name");
        assertThatThrownBy(() -> withBankAs(numbered)).hasMessageContaining("by its name");
        assertThat(honest().departuresFrom(numbered)).singleElement().asString().contains("by its name");
    }

    @Test
    void noFounderHasANameThatCouldMeanAnother() throws IOException {
        MemberFolder lookAlike = member("harvest", "bank", HEADER + "0,USD,1\n");

        assertThatThrownBy(() -> member("harvest", "2", HEADER + "0,USD,1\n")).hasMessageContaining("only digits");
        assertThatThrownBy(() -> joinedBy(lookAlike)).hasMessageContaining("two members are called bank");
    }

    @Test
    void aFolderThatOthersCanEnterIsRefused() throws IOException {
        assertThat(MemberFolder.open(bank.dir()).description()).isEqualTo(own);

        Files.setPosixFilePermissions(bank.dir(), PosixFilePermissions.fromString("rwxr-x---"));

        assertThatThrownBy(() -> MemberFolder.open(bank.dir())).hasMessageContaining("chmod 700");
    }

    @Test
    void aFolderThatNobodyCanWriteToMayHaveAnyMode() throws IOException {
        Path image = root.resolve("secret.zip");
        try (FileSystem writable =
                FileSystems.newFileSystem(image, Map.of("create", true, "enablePosixFileAttributes", true))) {
            Path secret = Files.createDirectory(writable.getPath("secret"));
            Files.setPosixFilePermissions(secret, PosixFilePermissions.fromString("rwxrwxrwx"));
            assertThatThrownBy(() -> SecretFiles.requirePrivate(secret)).hasMessageContaining("chmod 700");
        }
        try (FileSystem mounted =
                FileSystems.newFileSystem(image, Map.of("accessMode", "readOnly", "enablePosixFileAttributes", true))) {
            assertThatNoException().isThrownBy(() -> SecretFiles.requirePrivate(mounted.getPath("secret")));
        }
    }

    private MemberFolder member(String network, String name, String accounts) throws IOException {
        List<PlannedNode> sites = Stream.of(Layer.values())
                .map(layer -> new PlannedNode(layer, new HostAndPort(name + ".example", 7100 + layer.ordinal())))
                .toList();
        Path list = Files.writeString(root.resolve("accounts.csv"), accounts);
        Path assets = Files.writeString(root.resolve("assets.csv"), "code,currency,scale,issuer\nUSD,US dollar,2,0\n");
        return MemberFolder.create(
                root.resolve(name), network, name, sites, source(assets, list), KeyProtection.NONE, Optional.empty());
    }

    private NodeFolder folder(NodeId node, String name) {
        return new NodeFolder(bank, node, root.resolve(name), false);
    }

    private List<MemberDescription> descriptions() {
        return members.stream().map(MemberFolder::description).toList();
    }

    private GenesisProposal joinedBy(MemberFolder another) {
        return assemble(
                Stream.concat(descriptions().stream(), Stream.of(another.description()))
                        .toList(),
                NOW_MILLIS);
    }

    private GenesisProposal honest() {
        return withBankAs(own);
    }

    private GenesisProposal withReservation(String member, int perSecond) {
        var lanes = new LaneChoices(Map.of(member, perSecond), Map.of());
        return GenesisProposal.assemble(descriptions(), NetworkTerms.STANDARD, lanes, NOW_MILLIS);
    }

    private GenesisProposal withBankAs(MemberDescription description) {
        return assemble(replacingFirst(descriptions(), description), NOW_MILLIS);
    }

    private MemberDescription withKeys(Member member, Optional<PublicKey> observerKey) {
        return new MemberDescription(own.network(), member, observerKey, own.nodes(), own.holdings());
    }

    private MemberDescription withFirstNode(MemberDescription.Node node) {
        return new MemberDescription(
                own.network(), own.member(), own.observerKey(), replacingFirst(own.nodes(), node), own.holdings());
    }

    private MemberDescription withFirstAccount(ListedAccount account) {
        return withHoldings(
                own.holdings().assets(),
                replacingFirst(own.holdings().accounts(), account),
                own.holdings().limits());
    }

    private MemberDescription withHoldings(
            List<ListedAsset> assets, List<ListedAccount> accounts, RecordLimits limits) {
        return new MemberDescription(
                own.network(),
                own.member(),
                own.observerKey(),
                own.nodes(),
                new FoundingHoldings(assets, accounts, limits));
    }

    private static <T> List<T> replacingFirst(List<T> list, T first) {
        return Stream.concat(Stream.of(first), list.stream().skip(1)).toList();
    }

    private Path agreed(GenesisProposal proposal) {
        SignedGenesis signed = proposal.signed();
        for (MemberFolder member : members) {
            assertThat(member.sign(proposal)).isEmpty();
            signed = SignatureFile.addTo(signed, member.signatureFile());
        }
        Path file = root.resolve("genesis.json");
        new GenesisProposal(signed, proposal.accounts()).write(file);
        return file;
    }

    private static GenesisProposal assemble(List<MemberDescription> descriptions, long nowMillis) {
        return GenesisProposal.assemble(
                descriptions, NetworkTerms.STANDARD, new LaneChoices(Map.of(), Map.of()), nowMillis);
    }

    private static FoundingHoldings.Source source(Path assets, Path accounts) {
        return new FoundingHoldings.Source(
                Optional.of(assets), Optional.of(accounts), Optional.empty(), Optional.empty());
    }
}

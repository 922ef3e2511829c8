package granary.member.ceremony;

import granary.client.keys.PaymentSecret;
import granary.client.sign.Wallet;
import granary.custody.KeyFiles;
import granary.custody.KeyFiles.NewKey;
import granary.custody.KeyFolder;
import granary.custody.KeyProtection;
import granary.files.settings.HostAndPort;
import granary.member.accounts.FoundingHoldings;
import granary.protocol.charter.SignedAddress;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.ProtocolVersions;
import granary.runtime.DirectorySource;
import granary.runtime.KeyFile;
import granary.runtime.SetupException;
import granary.runtime.disk.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The folder of one member's keys and ceremony files, and the ceremony's steps that use them.
 *
 * <pre>
 * member.key                   signs genesis, and lets the member's clients connect
 * member.next.key              replaces it, once a charter has named it
 * observer.key                 only reads. Commands use it in a folder that has no member.key
 * payments.secret              names the member's payment keys, once member.key is not its first
 * accounts.key                 spends from those of its accounts that have no key of their own
 * keys/NAME.key                any others that it has made for accounts
 * nodes/PUBLIC_KEY.key         one for each node
 * nodes/PUBLIC_KEY.never-run   there until that node's first folder is made
 * description.json             public
 * signature.json               public, once it has signed
 * genesis.json, accounts.bin   once it has joined
 * directory                    public: the handovers and addresses that its commands have learnt
 * </pre>
 *
 * <p>A new member's governance key is made beside the folder, as {@code FOLDER.governance.key}, and should go offline.
 */
public final class MemberFolder {
    static final String MEMBER_KEY = "member.key";
    static final String OBSERVER_KEY = "observer.key";

    private final Path dir;

    // Each key is read once, since decrypting it takes a while.
    private @Nullable Signer memberKey;
    private @Nullable Signer accountsKey;

    private MemberFolder(Path dir) {
        this.dir = dir;
    }

    public static boolean exists(Path dir) {
        return Files.exists(new MemberFolder(dir).clientKeyFile());
    }

    public static MemberFolder open(Path dir) {
        if (!exists(dir)) {
            throw new SetupException(dir + " is not a member's folder that you can read. Give yours with --dir");
        }
        SecretFiles.requirePrivate(dir);
        return new MemberFolder(dir);
    }

    /**
     * Writes nothing until all of the input has been checked, and the description only once its keys are on disk.
     *
     * @param protection how the member's key and the accounts' key are kept. Nodes start unattended, so their keys are
     *     plain files.
     * @param governanceKey one that the member has made elsewhere
     */
    public static MemberFolder create(
            Path dir,
            String network,
            String name,
            List<PlannedNode> sites,
            FoundingHoldings.Source source,
            KeyProtection protection,
            Optional<PublicKey> governanceKey) {
        MemberDescription.requireUnambiguous(List.of(name));
        List<byte[]> nodeSeeds = sites.stream().map(_ -> KeyFile.newSecret()).toList();
        var signers = new ArrayList<Signer>();
        var nodes = new ArrayList<MemberDescription.Node>();
        for (PlannedNode site : sites) {
            signers.add(SecretFiles.signer(nodeSeeds.get(nodes.size())));
            nodes.add(new MemberDescription.Node(
                    site.layer(), site.address(), signers.getLast().publicKey()));
        }
        if (Files.exists(dir)) {
            throw SecretFiles.existsAlready(dir);
        }
        var separate = SeparateKeys.generate(dir, governanceKey, protection);
        BiFunction<NewKey, NewKey, MemberDescription> describe = (member, accounts) -> new MemberDescription(
                network,
                new Member(name, member.key().publicKey(), separate.governanceKey()),
                Optional.of(separate.observerKey()),
                nodes,
                FoundingHoldings.read(source, accounts.key().publicKey()));
        if (protection instanceof KeyProtection.Hsm) {
            // This dry run uses throwaway keys, so that a mistake in the input leaves no key behind in the HSM.
            var _ = describe.apply(
                    KeyFiles.generate(KeyProtection.NONE, ""), KeyFiles.generate(KeyProtection.NONE, ""));
        }
        NewKey memberKey = KeyFiles.generate(protection, "member");
        NewKey accountsKey = KeyFiles.generate(protection, "accounts");
        MemberDescription description = describe.apply(memberKey, accountsKey);
        signers.addFirst(memberKey.key());

        var folder = new MemberFolder(dir);
        folder.createKeys(memberKey, accountsKey, nodeSeeds);
        separate.writeFor(dir);
        MemberDescriptionFile.write(description, signers, folder.descriptionFile());
        return folder;
    }

    /** Makes the folder of somebody whom a charter is to admit to a running network, as a member or as an observer. */
    public static ApplicantKeys createForApplicant(
            Path dir, Path agreedFile, boolean observes, KeyProtection protection, Optional<PublicKey> governanceKey) {
        var _ = GenesisFile.readAgreed(agreedFile);
        GenesisProposal agreed = GenesisProposal.read(agreedFile);
        if (Files.exists(dir)) {
            throw SecretFiles.existsAlready(dir);
        }
        Optional<SeparateKeys> separate =
                observes ? Optional.empty() : Optional.of(SeparateKeys.generate(dir, governanceKey, protection));
        NewKey clientKey = KeyFiles.generate(protection, observes ? "observer" : "member");
        Optional<NewKey> forAccounts =
                observes ? Optional.empty() : Optional.of(KeyFiles.generate(protection, "accounts"));
        var folder = new MemberFolder(dir);
        try {
            SecretFiles.createFolder(dir);
        } catch (IOException e) {
            throw new SetupException("cannot make the folder " + dir + ": " + e, e);
        }
        agreed.write(folder.genesisFile());
        forAccounts.ifPresent(made -> made.writeTo(folder.accountsKeyFile()));
        PublicKey key = clientKey
                .writeTo(dir.resolve(observes ? OBSERVER_KEY : MEMBER_KEY))
                .publicKey();
        separate.ifPresent(keys -> keys.writeFor(dir));
        return new ApplicantKeys(separate.map(keys -> List.of(key, keys.governanceKey(), keys.observerKey()))
                .orElse(List.of(key)));
    }

    /** Refuses an observer's number. */
    public static int requireMember(int number) {
        if (ClientId.isObserver(number)) {
            throw new SetupException("this is an observer's folder. It can read and audit, but sign and send nothing");
        }
        return number;
    }

    public Path dir() {
        return dir;
    }

    public Path descriptionFile() {
        return dir.resolve("description.json");
    }

    public Path signatureFile() {
        return dir.resolve("signature.json");
    }

    public Path genesisFile() {
        return dir.resolve("genesis.json");
    }

    /** Where a new member's governance key is made. */
    public Path governanceKeyFile() {
        return SeparateKeys.governanceKeyFile(dir);
    }

    /** The key to vote with when none is named: the one beside the folder, unless the client key still governs or that one has gone. */
    public Path votingKeyFile(Epoch present) {
        boolean clientKeyGoverns = present.members().stream()
                .anyMatch(member -> member.governanceKey().equals(memberKey().publicKey()));
        return clientKeyGoverns || Files.notExists(governanceKeyFile()) ? clientKeyFile() : governanceKeyFile();
    }

    public MemberDescription description() {
        MemberDescription description = MemberDescriptionFile.read(descriptionFile());
        if (!description.member().clientKey().equals(memberKey().publicKey())) {
            throw new SetupException(descriptionFile() + " is another member's. Put your own back");
        }
        return description;
    }

    public synchronized Signer memberKey() {
        if (memberKey == null) {
            memberKey = KeyFiles.read(clientKeyFile());
        }
        return memberKey;
    }

    public synchronized Signer accountsKey() {
        if (accountsKey == null) {
            accountsKey = KeyFiles.read(accountsKeyFile());
        }
        return accountsKey;
    }

    /** Returns the files of the member's key and the accounts' key, where they exist. */
    public List<Path> keyFiles() {
        return Stream.of(clientKeyFile(), accountsKeyFile())
                .filter(Files::exists)
                .toList();
    }

    /** Returns the member's wallet. The epoch must name its key. */
    public Wallet wallet(Epoch known) {
        return new MemberWallet(requireMember(numberIn(known)), memberKey(), accountsKey(), new KeyFolder(dir));
    }

    /** Throws unless the folder has the secret under which the member has always paid, or the key that makes it. */
    public PaymentSecret paymentSecret(Epoch known) {
        int member = requireMember(numberIn(known));
        Path file = dir.resolve(PaymentSecret.FILE);
        return Files.exists(file) ? PaymentSecret.read(file, known, member) : PaymentSecret.of(known, memberKey());
    }

    /** Signs only if the member's own part is exactly what it described. Returns how it differs otherwise. */
    public List<String> sign(GenesisProposal proposal) {
        List<String> departures = proposal.genesis().version() < ProtocolVersions.THIRD
                ? List.of("an earlier release assembled it. Begin the ceremony again with this one")
                : proposal.departuresFrom(description());
        if (departures.isEmpty()) {
            SignatureFile.write(proposal.genesis(), memberKey(), signatureFile());
        }
        return departures;
    }

    /** Stores a genesis that every member has signed. Joining again can change only the nodes' addresses. */
    public GenesisProposal join(Path agreedFile) {
        Genesis genesis = GenesisFile.readAgreed(agreedFile);
        GenesisProposal agreed = GenesisProposal.read(agreedFile);
        if (!wasNamedBy(
                Files.exists(genesisFile()) && genesis().network().equals(genesis.network()) ? epoch() : genesis)) {
            throw new SetupException("the owner of " + dir + " is not a member of this network");
        }
        if (Files.exists(genesisFile()) && !genesis().network().equals(genesis.network())) {
            throw new SetupException(dir + " has joined another network, and a member's folder serves only one");
        }
        agreed.write(genesisFile());
        return agreed;
    }

    public Genesis genesis() {
        if (Files.notExists(genesisFile())) {
            throw new SetupException(
                    dir + " has joined no network yet. Run: granary ceremony join GENESIS --dir " + dir);
        }
        return GenesisFile.readAgreed(genesisFile());
    }

    /** The newest epoch that the folder knows of. */
    public Epoch epoch() {
        return DirectorySource.besideGenesis(genesis(), genesisFile())
                .directory()
                .epoch();
    }

    /** Whether that epoch or an earlier one has this folder's key. */
    public boolean wasNamedBy(Epoch known) {
        return known.history().reversed().stream()
                .anyMatch(epoch -> epoch.clients().containsKey(memberKey().publicKey()));
    }

    /** The owner's number in that epoch, as a member or as an observer. */
    public int numberIn(Epoch epoch) {
        Integer number = epoch.clients().get(memberKey().publicKey());
        if (number == null) {
            throw new SetupException(
                    wasNamedBy(epoch)
                            ? "a charter has replaced or removed the key in " + clientKeyFile()
                            : "the owner of " + dir
                                    + " is not a member of this network: no charter has named its key yet, or no node answered");
        }
        return number;
    }

    public int memberNumber() {
        return requireMember(numberIn(epoch()));
    }

    /** Makes and keeps the key of a node that this member offers for a seat. */
    public SignedAddress newNodeAt(HostAndPort address) {
        Genesis genesis = genesis();
        byte[] seed = KeyFile.newSecret();
        Signer key = SecretFiles.signer(seed);
        try {
            if (Files.notExists(nodes())) {
                SecretFiles.createFolder(nodes());
            }
            KeyFile.create(nodeKeyFile(key.publicKey()), seed);
            Folders.sync(nodes());
        } catch (IOException e) {
            throw new SetupException("cannot make a key in " + nodes() + ": " + e, e);
        }
        return SignedAddress.sign(genesis, key, 1, address.host(), address.port());
    }

    public boolean hasNodeKey(PublicKey key) {
        return Files.exists(nodeKeyFile(key));
    }

    Path nodeKeyFile(PublicKey key) {
        return nodes().resolve(key + ".key");
    }

    /** This file marks a node that has never run. Losing it can cost a recovery, but can never cause a double vote. */
    Path neverRunMark(PublicKey key) {
        return nodes().resolve(key + ".never-run");
    }

    Path nodes() {
        return dir.resolve("nodes");
    }

    Path clientKeyFile() {
        return dir.resolve(
                Files.notExists(dir.resolve(MEMBER_KEY)) && Files.exists(dir.resolve(OBSERVER_KEY))
                        ? OBSERVER_KEY
                        : MEMBER_KEY);
    }

    private Path accountsKeyFile() {
        return dir.resolve("accounts.key");
    }

    private void createKeys(NewKey member, NewKey accounts, List<byte[]> nodeSeeds) {
        try {
            SecretFiles.createFolder(dir);
            SecretFiles.createFolder(nodes());
            for (byte[] seed : nodeSeeds) {
                PublicKey key = SecretFiles.signer(seed).publicKey();
                KeyFile.create(nodeKeyFile(key), seed);
                Files.createFile(neverRunMark(key));
            }
            accountsKey = accounts.writeTo(accountsKeyFile());
            memberKey = member.writeTo(dir.resolve(MEMBER_KEY));
            Folders.sync(nodes());
            Folders.sync(dir);
        } catch (IOException e) {
            throw new SetupException("cannot make the folder " + dir + ": " + e, e);
        }
    }
}

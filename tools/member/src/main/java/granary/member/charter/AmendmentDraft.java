package granary.member.charter;

import granary.member.ceremony.PublicFiles;
import granary.protocol.charter.Amendment;
import granary.protocol.charter.AmendmentRefusal;
import granary.protocol.charter.Charter;
import granary.protocol.charter.SignedAddress;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.genesis.Terms;
import granary.protocol.message.DirectoryContents;
import granary.protocol.verify.Verifier;
import granary.runtime.OperatorClient;
import granary.runtime.SetupException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/**
 * The file that members pass round: an amendment, the addresses of its newcomers, and the handovers that lead to the epoch which it
 * would end. So a signer needs nothing else but genesis. It has no description that a reader might believe.
 *
 * @param verifier of the epoch that the amendment would end
 */
public record AmendmentDraft(Verifier verifier, Amendment amendment, List<SignedAddress> addresses) {
    /** Nodes are given an amendment one after another, so that they do not all pause to check it together. */
    private static final Duration BETWEEN_NODES = Duration.ofMillis(60);

    /** @param amendment all of it in the layout of a directory, in hexadecimal */
    record Document(String amendment) {}

    public static AmendmentDraft of(
            Verifier verifier, TermsChange change, List<Newcomer> newcomers, long deadlineMillis) {
        Charter charter =
                verifier.charters().draft(change.appliedTo(verifier.epoch().terms()), deadlineMillis);
        return new AmendmentDraft(
                verifier,
                Amendment.unsigned(charter),
                newcomers.stream().map(Newcomer::address).toList());
    }

    /** Verifies the handovers and the addresses. The amendment itself is judged by {@link #refusal}. */
    public static AmendmentDraft read(Path file, Genesis genesis) {
        return PublicFiles.readJson(
                file,
                "amendment",
                Document.class,
                document -> of(
                        LayoutReader.decode(
                                PublicFiles.bytes(
                                        document.amendment(),
                                        document.amendment().length() / 2,
                                        "the amendment"),
                                DirectoryContents::read),
                        genesis));
    }

    static AmendmentDraft of(DirectoryContents contents, Genesis genesis) {
        Amendment amendment = contents.amendment();
        if (amendment == null) {
            throw new MalformedException("it has no charter");
        }
        var founding = new Verifier(genesis, Ed25519.SCHEME);
        if (!amendment.charter().network().equals(genesis.network())) {
            return new AmendmentDraft(founding, amendment, List.of());
        }
        MalformedException.require(
                contents.addresses().stream().allMatch(address -> address.isGenuine(genesis, Ed25519.SCHEME)),
                "an address is not signed by its node");
        return new AmendmentDraft(
                founding.after(contents.handovers()).orThrow().value(), amendment, contents.addresses());
    }

    /** Adds the handovers that the reader knows. A drafter who left some out could otherwise have an ended epoch's successor signed again. */
    public AmendmentDraft seenBy(Verifier reader) {
        return new AmendmentDraft(reader.after(verifier.handovers()).orThrow().value(), amendment, addresses);
    }

    public void write(Path file) {
        PublicFiles.writeJson(
                file, new Document(HexFormat.of().formatHex(contents().encode())));
    }

    DirectoryContents contents() {
        return new DirectoryContents(verifier.handovers(), amendment, addresses);
    }

    public Charter charter() {
        return amendment.charter();
    }

    public CharterSummary summary() {
        return new CharterSummary(verifier.epoch(), amendment);
    }

    /** Returns why it must not be signed, whoever else has. */
    public Optional<AmendmentRefusal> refusal(long nowMillis) {
        return refusalUnder(verifier, nowMillis).or(this::refusalByEarlierReleases);
    }

    /** Returns why it cannot follow the judge's epoch, however many more sign it. A pending rival is no reason, since this one may have won already. */
    Optional<AmendmentRefusal> refusalUnder(Verifier judge, long nowMillis) {
        return judge.charters()
                .refusal(amendment, nowMillis)
                .filter(refusal -> refusal.reason() != AmendmentRefusal.Reason.TOO_FEW_SIGNATURES)
                .or(this::refusalOfVersion);
    }

    /**
     * Until a version is active, any node may run a release that lacks it. Such a release takes a member's observer for a forgery. Nodes do
     * not make this check, since all releases of one version must accept the same charters.
     */
    private Optional<AmendmentRefusal> refusalByEarlierReleases() {
        Terms next = amendment.terms();
        return verifier.epoch().version() < ProtocolVersions.THIRD
                        && next.observers().stream()
                                .anyMatch(observer -> next.memberOf(observer).isPresent())
                ? AmendmentRefusal.Reason.BAD_VERSION.because(
                        "a member's observer needs version 3 to be active already, so name it in a later charter")
                : Optional.empty();
    }

    /** A release that lacks the version could not tell its signer all that the charter changes. */
    private Optional<AmendmentRefusal> refusalOfVersion() {
        int version = amendment.terms().version();
        return ProtocolVersions.runs(version)
                ? Optional.empty()
                : AmendmentRefusal.Reason.UNSUPPORTED.because(
                        "this release lacks version %d of the protocol. Use one that has it".formatted(version));
    }

    public AmendmentDraft signedWith(Signer governanceKey) {
        return new AmendmentDraft(
                verifier, amendment.signedBy(verifier.epoch(), memberWith(governanceKey), governanceKey), addresses);
    }

    int memberWith(Signer governanceKey) {
        int member = verifier.epoch().members().stream()
                .map(Member::governanceKey)
                .toList()
                .indexOf(governanceKey.publicKey());
        if (member < 0) {
            throw new SetupException("that key is no member's governance key in epoch %d. Give yours with --key"
                    .formatted(verifier.epoch().number()));
        }
        return member;
    }

    /** Adds up the signatures on two copies of one draft. */
    public AmendmentDraft and(AmendmentDraft other) {
        return new AmendmentDraft(verifier, amendment.and(other.amendment), addresses);
    }

    /** Submits it to every node, and returns the answers that came in time. An empty one means that it is pending at that node. */
    public Map<NodeId, Optional<AmendmentRefusal>> submitThrough(OperatorClient operator, Duration timeout) {
        var answers = new ConcurrentHashMap<NodeId, Optional<AmendmentRefusal>>();
        var asked = new ArrayList<CompletableFuture<Void>>();
        for (NodeId node : operator.directory().epoch().terms().seated()) {
            if (!asked.isEmpty()) {
                LockSupport.parkNanos(BETWEEN_NODES.toNanos());
            }
            asked.add(operator.submit(node, amendment, addresses, timeout)
                    .thenAccept(answer -> answers.put(node, answer))
                    .exceptionally(_ -> null));
        }
        asked.forEach(CompletableFuture::join);
        return new TreeMap<>(answers);
    }
}

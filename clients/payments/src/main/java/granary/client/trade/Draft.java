package granary.client.trade;

import granary.client.sign.Wallet;
import granary.client.trade.TradeException.Reason;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.genesis.Signable;
import granary.protocol.register.RecordKey;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.References;
import granary.protocol.transaction.Ticket;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import granary.protocol.verify.Verifier;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A partly signed transaction that passes from signer to signer, with proofs of the records that it names. */
public final class Draft {
    private static final SecureRandom RANDOM = new SecureRandom();

    private final TransactionBody body;
    private final List<TransactionBody> bodies;
    private final List<TransactionKey> keys;
    private final MerkleTree tree;
    private final ProofBundle proofBundle;
    private final ReferencedRecords referenced;
    private final List<Party> parties;
    private final Party origin;
    private final Map<PublicKey, Signature> signatures;

    /** The caller checks the signatures. */
    Draft(TransactionBody body, ProofBundle known, Map<PublicKey, Signature> signatures) {
        requireActive(body, known);
        bodies = BodySeries.from(body, known.genesis().timing());
        if (body.ticket() != null) {
            NamedHolds.requireNoneOfSeries(bodies);
        }
        int signedBytes = body.encode().length + body.signers().size() * Authorisation.encodedBytes(0, bodies.size());
        if (signedBytes > body.maxSignedBytes()) {
            throw tooLarge();
        }
        this.body = body;
        this.signatures = Map.copyOf(signatures);
        proofBundle = known.extract();
        referenced = ReferencedRecords.of(body, proofBundle);
        NamedHolds.cleared(body).stream().filter(known::hasAtHand).forEach(proofBundle::proofOf);
        parties = new RequiredSigners(body.operations(), referenced, body.signers()).all();
        // One key governs many accounts, so under any other origin a signature could use up a bystander's id. So it
        // could under an account that the body says it opens, since no proof shows that this is new.
        origin = parties.stream()
                .filter(party -> party.origin() == body.origin() && !referenced.isOpenedHere(body.origin()))
                .findFirst()
                .orElseThrow(() -> Reason.MALFORMED.because("its origin is not one of its parties"));
        Ticket ticket = body.ticket();
        // Under another draft's ticket a signature could call that one off, and a party that is left out could not call
        // off this one.
        if (ticket != null && !ticket.equals(ticketUntil(ticket.deadlineMillis()))) {
            throw Reason.BAD_DRAFT.because("its ticket is not the one that its terms and parties give");
        }
        keys = bodies.stream()
                .map(each -> new TransactionKey(each.origin(), each.id(), each.hash()))
                .toList();
        tree = new MerkleTree(keys.stream().map(TransactionKey::bodyHash).toList());
    }

    /**
     * Chooses the origin and the signers, and signs nothing.
     *
     * @param preferred where an account has more keys than it needs, these are named first, and then the wallet's.
     *     The key of a hold's payer's member makes that member sign its placing or release too
     */
    public static Draft of(
            TransactionId id,
            List<Operation> operations,
            String reference,
            Bytes memo,
            ProofBundle proofBundle,
            Wallet wallet,
            Collection<PublicKey> preferred) {
        TransactionBody body = bodyOf(id, operations, reference, memo, proofBundle, wallet, preferred);
        List<RecordKey> holds = NamedHolds.cleared(body);
        proofBundle.fetch(holds);
        holds.forEach(key -> proofBundle.hold(((RecordKey.OfHold) key).id()));
        return new Draft(body, proofBundle, Map.of());
    }

    /** Does the same for a caller that signs the body itself and shows it to nobody, and so needs no proofs of the holds that it clears. */
    public static Draft toSignAtOnce(
            TransactionId id,
            List<Operation> operations,
            String reference,
            Bytes memo,
            ProofBundle records,
            Wallet wallet) {
        return new Draft(bodyOf(id, operations, reference, memo, records, wallet, List.of()), records, Map.of());
    }

    private static TransactionBody bodyOf(
            TransactionId id,
            List<Operation> operations,
            String reference,
            Bytes memo,
            ProofBundle proofBundle,
            Wallet wallet,
            Collection<PublicKey> preferred) {
        if (memo.length() > Transaction.MAX_BYTES) {
            throw tooLarge();
        }
        try {
            References.require(reference);
            MalformedException.require(
                    operations.stream().noneMatch(Operation.Return.class::isInstance)
                            || References.bytesOf(reference).length <= Operation.Return.MAX_REFERENCE_BYTES,
                    "a return's reference has at most 80 bytes");
        } catch (MalformedException e) {
            throw Reason.MALFORMED.because(String.valueOf(e.getMessage()));
        }
        var parties = new RequiredSigners(operations, ReferencedRecords.of(operations, proofBundle), preferred);
        List<PublicKey> signers = parties.chooseKeys(wallet);
        return new TransactionBody(
                TransactionBody.networkTag(proofBundle.genesis()),
                id,
                parties.origin(),
                signers,
                operations,
                reference,
                memo);
    }

    /** Drafts a body again under another id. It names the same keys, as far as the accounts still have them, and proves each returned payment afresh. */
    public static Draft renewing(TransactionBody old, TransactionId id, ProofBundle proofBundle, Wallet wallet) {
        for (Operation operation : old.operations()) {
            if (operation instanceof Operation.OpenAccount opening
                    && proofBundle.proofOf(opening.account()).account().isPresent()) {
                throw Reason.MALFORMED.because(
                        "it would open account %d, but another opening has taken that number. Make a new draft"
                                .formatted(opening.account()));
            }
        }
        List<Party> parties = new RequiredSigners(
                        old.operations(), ReferencedRecords.of(old.operations(), proofBundle), old.signers())
                .all();
        List<PublicKey> kept = old.signers().stream()
                .filter(key ->
                        parties.stream().anyMatch(party -> party.keys().keys().contains(key)))
                .toList();
        boolean sameKeys = parties.stream().allMatch(party -> party.keys().isSatisfiedBy(old.signers()));
        List<Operation> operations = old.operations().stream()
                .map(operation ->
                        operation instanceof Operation.Return back ? Returns.provenAgain(back, proofBundle) : operation)
                .toList();
        return of(id, operations, old.reference(), old.memo(), proofBundle, wallet, sameKeys ? kept : List.of());
    }

    /** Makes a new id, under which a transaction can run from that time on and for as long as genesis allows. */
    public static TransactionId idOpeningAt(Genesis genesis, long opensMillis) {
        long timeMillis = opensMillis + genesis.timing().idSkewMillis();
        if (opensMillis < 0 || timeMillis >>> 48 != 0) {
            throw Reason.MALFORMED.because("no transaction can run at that time");
        }
        return TransactionId.at(timeMillis, RANDOM);
    }

    /** Makes a new id for a draft that is to be valid from now {@link #until} that time. */
    public static TransactionId idClosingBy(Genesis genesis, long nowMillis, long deadlineMillis) {
        if (deadlineMillis <= nowMillis) {
            throw Reason.MALFORMED.because("that deadline has passed");
        }
        return TransactionId.at(
                Math.min(nowMillis, deadlineMillis - genesis.timing().idWindowMillis()), RANDOM);
    }

    /** Parses a draft, and verifies every proof and signature offline. */
    public static Draft read(String json, Verifier verifier) {
        return read(StrictJsonObject.parse(json), verifier);
    }

    public static Draft read(JsonNode json, Verifier verifier) {
        return DraftFile.read(json, verifier);
    }

    /**
     * Returns this draft, once the ledger has borne out what its proofs of ended epochs say of an account's asset and
     * member, an asset's goods, issuer and powers, and a hold's terms. Retired keys can forge such proofs, so a reader that can
     * reach the ledger calls this before it relies on them. Nothing is read for a proof of the reader's own epoch.
     */
    public Draft confirmedBy(ProofBundle present) {
        return new Draft(body, proofBundle.confirmedBy(present), signatures);
    }

    /** Whether it clears a hold of which it has no proof, as a file of release 0.5 does. It cannot then be signed, since nobody is told what it ends. */
    public boolean lacksProofsOfHolds() {
        return !NamedHolds.cleared(body).stream().allMatch(proofBundle::hasAtHand);
    }

    /** Returns this draft with those proofs, as far as the ledger has the holds. */
    public Draft withHoldsFrom(ProofBundle present) {
        return new Draft(body, proofBundle.with(NamedHolds.cleared(body), present), signatures);
    }

    public ObjectNode toJson() {
        return DraftFile.write(this);
    }

    /**
     * Returns an unsigned draft of the same terms that can settle once, at any time up to the deadline, which may be ten hours after it
     * opens. {@link DraftSettler} submits it, looks it up and calls it off.
     */
    public Draft until(long deadlineMillis) {
        return new Draft(body.withTicket(ticketUntil(deadlineMillis)), proofBundle, Map.of());
    }

    public boolean hasDeadline() {
        return body.ticket() != null;
    }

    /** Returns the first body, which determines any others. */
    public TransactionBody body() {
        return body;
    }

    /** Returns the first body's key, which names the draft. */
    public TransactionKey key() {
        return keys.getFirst();
    }

    /** Returns the keys of all the bodies that a signature covers, earliest first. */
    public List<TransactionKey> keys() {
        return keys;
    }

    public ProofBundle proofBundle() {
        return proofBundle;
    }

    /** Returns the parties that must sign, with their keys as the proofs show them. */
    public List<Party> parties() {
        return parties;
    }

    /** Returns the party whose id the draft uses. */
    Party origin() {
        return origin;
    }

    public long opensMillis() {
        return body.id().opensMillis(proofBundle.genesis().timing());
    }

    public long closesMillis() {
        return bodies.getLast().id().closesMillis(proofBundle.genesis().timing());
    }

    public Optional<Signature> signature(PublicKey key) {
        return Optional.ofNullable(signatures.get(key));
    }

    /** Returns the keys that have yet to sign. */
    public List<PublicKey> missing() {
        return body.signers().stream()
                .filter(key -> !signatures.containsKey(key))
                .toList();
    }

    public List<Party> signedForBy(PublicKey key) {
        return parties.stream()
                .filter(party -> party.keys().keys().contains(key))
                .toList();
    }

    /** Returns those of the body's signers that the wallet has, whether or not they have signed. */
    public List<Signer> signersIn(Wallet wallet) {
        return body.signers().stream()
                .flatMap(key -> signedForBy(key).stream()
                        .flatMap(party -> party.signerIn(wallet, key).stream())
                        .limit(1))
                .toList();
    }

    /** Adds whichever signatures the wallet can make, which may be none. */
    public Draft signedBy(Wallet wallet) {
        return signedBy(signersIn(wallet));
    }

    public Draft signedBy(List<Signer> signers) {
        if (lacksProofsOfHolds()) {
            throw Reason.BAD_DRAFT.because(
                    "it ends a hold without proving how much that holds, so it is not signed. Have it drafted again");
        }
        var more = new HashMap<>(signatures);
        for (Signer signer : signers) {
            if (!body.signers().contains(signer.publicKey())) {
                throw Reason.NOT_A_SIGNER.because("this draft needs no signature from the key " + signer.publicKey());
            }
            more.computeIfAbsent(signer.publicKey(), _ -> signer.sign(bytesToSign()));
        }
        return new Draft(body, proofBundle, more);
    }

    /** Returns the one transaction of a draft without a deadline. */
    public Transaction transaction() {
        if (hasDeadline()) {
            throw Reason.MALFORMED.because(
                    "no one transaction decides a draft with a deadline: give it to a DraftSettler");
        }
        return transaction(key());
    }

    /** Returns the signed transaction that has one of the {@link #keys}. */
    public Transaction transaction(TransactionKey key) {
        requireAllAmong(List.copyOf(signatures.keySet()));
        int index = keys.indexOf(key);
        return Transaction.of(
                bodies.get(index),
                body.signers().stream()
                        .map(signer -> new Authorisation(
                                signature(signer).orElseThrow(), index, bodies.size(), tree.path(index)))
                        .toList());
    }

    /** Throws an error that names each of the body's signers that is not among these. */
    public void requireAllAmong(List<PublicKey> signing) {
        if (!signing.containsAll(body.signers())) {
            throw Reason.MISSING_SIGNER.because(body.signers().stream()
                    .filter(key -> !signing.contains(key))
                    .map(this::nameOf)
                    .collect(Collectors.joining(", ", "it is not yet signed by ", referenced.consentAdvice(signing))));
        }
    }

    /** Returns a sentence to append to an error if an issuer has yet to consent to an opening, and otherwise nothing. */
    public String consentAdvice() {
        return referenced.consentAdvice(List.copyOf(signatures.keySet()));
    }

    /** Describes a key by its first digits and the parties for which it signs. */
    public String nameOf(PublicKey key) {
        List<String> names = signedForBy(key).stream().map(Party::toString).toList();
        return "key %s for %s"
                .formatted(key.toString().substring(0, 16), names.isEmpty() ? "nobody" : String.join(" and ", names));
    }

    /** Resolves what the operations name, whether the ledger has it or they create it. */
    public ReferencedRecords referencedRecords() {
        return referenced;
    }

    byte[] bytesToSign() {
        return proofBundle.genesis().bytesToSign(new Signable.About(Signable.Kind.TRANSACTIONS, tree.root()));
    }

    private Ticket ticketUntil(long deadlineMillis) {
        return new Ticket(
                body.withTicket(null).hash(),
                deadlineMillis,
                parties.stream().map(Party::origin).distinct().sorted().toList());
    }

    private static void requireActive(TransactionBody body, ProofBundle known) {
        if (body.version() > ProtocolVersions.FIRST) {
            String feature = body.ticket() != null
                    ? "a draft with a deadline"
                    : body.operations().stream().anyMatch(Operation.Return.class::isInstance)
                            ? "a return"
                            : "an issuer's power";
            ProtocolVersions.lackIn(known.epoch(), body.version(), feature).ifPresent(words -> {
                throw Reason.INACTIVE_VERSION.because(words);
            });
        }
    }

    private static TradeException tooLarge() {
        return Reason.TOO_LARGE.because(
                "signed, it would have more than " + Transaction.MAX_BYTES + " bytes, apart from any positions");
    }
}

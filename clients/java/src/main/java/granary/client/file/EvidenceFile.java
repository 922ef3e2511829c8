package granary.client.file;

import granary.protocol.crypto.PublicKey;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Principal;
import granary.protocol.verify.Conviction;
import granary.protocol.verify.MissingHandoverException;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.HexFormat;
import java.util.Optional;
import tools.jackson.databind.node.ObjectNode;

/**
 * Evidence of a node's Byzantine behaviour, as a JSON file that anybody can check with the genesis file. As in a
 * {@link ReceiptFile}, every field is checked.
 *
 * @param epoch the number of the epoch in which it was signed
 */
public record EvidenceFile(Evidence evidence, long epoch) implements ProofFile {
    private static final String FORMAT = "granary-evidence-1";

    /** Creates a file of the first epoch. */
    public EvidenceFile(Evidence evidence) {
        this(evidence, Epoch.FIRST_EPOCH);
    }

    public static EvidenceFile of(Verified<Evidence> verified, Verifier verifier) {
        return new EvidenceFile(verified.value(), verifier.epochOf(verified).number());
    }

    /** Verifies the file offline. Throws {@code MalformedException} only if the text is not a JSON object at all. */
    public static FileVerdict<EvidenceFile> check(String json, Verifier verifier) {
        // An attestation names no epoch, so only this field tells whether the reader has the keys to judge it by.
        long epoch = ProofJson.parse(json).path("epoch").asLong(Epoch.FIRST_EPOCH);
        return ProofJson.check(json, FORMAT, verifier, (proof, own) -> {
            Evidence evidence = ProofJson.decode(proof, "evidence", Evidence::read);
            if (epoch > own.epoch().number() && evidence.mayBeOf(epoch)) {
                throw new MissingHandoverException();
            }
            return of(own.evidence(evidence).orThrow(), own);
        });
    }

    public String kind() {
        return switch (evidence) {
            case Evidence.ConflictingVotes _ -> "conflicting-votes";
            case Evidence.ConflictingRoots _ -> "conflicting-roots";
            case Evidence.FalseRoot _ -> "false-root";
            case Evidence.VoidBatch _ -> "void-batch";
            case Evidence.Fork _ -> "fork";
        };
    }

    /** Describes in words what the accused node did. */
    public String charge() {
        return switch (evidence) {
            case Evidence.ConflictingVotes(var vote, var _) ->
                "signed two votes that conflict in view " + vote.statement().view();
            case Evidence.ConflictingRoots(var root, var _) ->
                "signed two roots for height " + root.statement().height();
            case Evidence.FalseRoot(var _, var truth, var _) -> "signed a false root for height " + truth.height();
            case Evidence.VoidBatch(var signed, var _) ->
                "signed the void batch " + signed.header().id();
            case Evidence.Fork fork -> "finalized two blocks for height " + fork.height();
        };
    }

    /** Returns the name of the member that ran the accused node. */
    public String owner(Epoch known) {
        Principal accused = evidence.accused();
        return accused == null
                ? "several members"
                : known.at(epoch).ownerOf(accused).name();
    }

    /** Returns the key that the evidence convicts, unless it is against a whole layer. */
    public Optional<PublicKey> key(Epoch known) {
        return Conviction.of(evidence, known.at(epoch), known).key();
    }

    @Override
    public boolean isHistoric(Epoch known) {
        return known.knows(epoch)
                && Conviction.of(evidence, known.at(epoch), known).historic();
    }

    @Override
    public String toJson(Epoch known) {
        ObjectNode json = ProofJson.begin(FORMAT, known)
                .put("accused", evidence.offender())
                .put("owner", owner(known))
                .put("kind", kind())
                .put("charge", charge());
        if (epoch > Epoch.FIRST_EPOCH) {
            json.put("epoch", epoch);
            key(known).ifPresent(key -> json.put("key", key.toString()));
        }
        ObjectNode proof =
                json.putObject("proof").put("evidence", HexFormat.of().formatHex(evidence.encode()));
        HandoverFile.putInto(proof, epoch, known);
        return json.toPrettyString() + "\n";
    }
}

package granary.client.file;

import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Principal;
import granary.protocol.verify.Verifier;
import java.util.HexFormat;
import tools.jackson.databind.node.ObjectNode;

/**
 * Evidence of a node's Byzantine behaviour, as a JSON file that anybody can check with the genesis file. As in a
 * {@link ReceiptFile}, every field is checked.
 */
public record EvidenceFile(Evidence evidence) {
    private static final String FORMAT = "granary-evidence-1";

    /** Verifies the file offline. Throws {@code MalformedException} only if the text is not a JSON object at all. */
    public static FileVerdict<EvidenceFile> check(String json, Verifier verifier) {
        return ProofJson.check(
                json,
                FORMAT,
                verifier.genesis(),
                proof -> {
                    Evidence claimed = ProofJson.decode(proof, "evidence", Evidence::read);
                    return new EvidenceFile(verifier.evidence(claimed).orThrow().value());
                },
                EvidenceFile::toJson);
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

    /** Returns the name of the member that runs the accused node. */
    public String owner(Genesis genesis) {
        Principal accused = evidence.accused();
        return accused == null ? "several members" : genesis.ownerOf(accused).name();
    }

    public String toJson(Genesis genesis) {
        ObjectNode json = ProofJson.begin(FORMAT, genesis)
                .put("accused", evidence.offender())
                .put("owner", owner(genesis))
                .put("kind", kind())
                .put("charge", charge());
        json.putObject("proof").put("evidence", HexFormat.of().formatHex(evidence.encode()));
        return json.toPrettyString() + "\n";
    }
}

package granary.client.file;

import granary.protocol.chain.Handover;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.Epoch;
import granary.protocol.verify.CharteredEpoch;
import granary.protocol.verify.Fault;
import granary.protocol.verify.MissingHandoverException;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verdict;
import granary.protocol.verify.Verifier;
import java.util.HexFormat;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Writes and verifies a list of handovers as JSON, alone or inside a proof. It takes a reader from genesis to a later epoch. */
public final class HandoverFile {
    static final String FIELD = "handovers";

    private static final String FORMAT = "granary-handovers-1";

    private HandoverFile() {}

    /** Returns a file with the handovers that follow one epoch. */
    public static ObjectNode toJson(Epoch known, long afterEpoch) {
        ObjectNode json = ProofJson.begin(FORMAT, known);
        ArrayNode list = json.putArray(FIELD);
        CharteredEpoch.handoversTo(known).stream().skip(afterEpoch).forEach(handover -> list.add(hex(handover)));
        return json;
    }

    /** Returns how much the handovers add to the text of a receipt or a draft of that epoch. */
    public static int charsIn(Epoch epoch) {
        return 2 * CharteredEpoch.bytesOfHandoversTo(epoch);
    }

    /** Returns the verifier that also knows the file's handovers. Throws {@link MalformedException} unless they all hold. */
    public static Verifier read(String json, Verifier verifier) {
        JsonNode file = ProofJson.parse(json);
        ProofJson.requireKind(file, FORMAT, verifier.epoch());
        MalformedException.require(file.has(FIELD), "it has no list of handovers");
        return follow(file.path(FIELD), verifier);
    }

    /** Returns the verifier that also knows the handovers which a JSON {@link ProofFile} carries. */
    public static Verifier carriedBy(String json, Verifier verifier) {
        return follow(ProofJson.parse(json).path("proof").path(FIELD), verifier);
    }

    /** Returns those of the known handovers that lead to an epoch. */
    static List<Handover> leadingTo(long epoch, Epoch known) {
        return CharteredEpoch.handoversTo(known.at(Math.min(epoch, known.number())));
    }

    /** Adds the handovers that lead to an epoch. A proof of the first epoch has no such field. */
    public static void putInto(ObjectNode proof, long epoch, Epoch known) {
        leadingTo(epoch, known)
                .forEach(handover -> proof.withArrayProperty(FIELD).add(hex(handover)));
    }

    /** Returns the verifier that also knows the handovers of a list, which may be missing. */
    public static Verifier follow(JsonNode list, Verifier verifier) {
        MalformedException.require(list.isMissingNode() || list.isArray(), "the handovers are not a list");
        Verdict<Verifier> verdict = MalformedException.naming(
                FIELD,
                () -> verifier.after(
                        list.valueStream().map(HandoverFile::decode).toList()));
        if (verdict.equals(new Rejected<Verifier>(Fault.UNKNOWN_EPOCH))) {
            throw new MissingHandoverException();
        }
        return MalformedException.naming(FIELD, verdict::orThrow).value();
    }

    private static String hex(Handover handover) {
        return HexFormat.of().formatHex(handover.encode());
    }

    private static Handover decode(JsonNode item) {
        MalformedException.require(item.isString(), "a handover is not a string");
        byte[] bytes;
        try {
            bytes = HexFormat.of().parseHex(item.stringValue());
        } catch (IllegalArgumentException _) {
            throw new MalformedException("a handover is not hexadecimal");
        }
        return LayoutReader.decode(bytes, Handover::read);
    }
}

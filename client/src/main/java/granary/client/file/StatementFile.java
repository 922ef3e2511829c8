package granary.client.file;

import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.Genesis;
import granary.protocol.statement.AccountStatement;
import granary.protocol.verify.Verifier;
import java.time.Instant;
import java.util.HexFormat;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A statement as JSON or CSV. Either carries the whole proof, and every other field is checked against that. */
public record StatementFile(AccountStatement statement) {
    private static final String FORMAT = "granary-statement-1";

    /** Verifies offline. Throws {@link MalformedException} only if the text is neither our CSV nor a JSON object. */
    public static FileVerdict<StatementFile> check(String text, Verifier verifier) {
        if (StatementCsv.isOne(text)) {
            try {
                StatementFile file = verified(StatementCsv.proofIn(text), verifier);
                StatementCsv.compare(text, file.toCsv());
                return new FileVerdict.Genuine<>(file);
            } catch (MalformedException e) {
                return new FileVerdict.NotGenuine<>(String.valueOf(e.getMessage()));
            }
        }
        return ProofJson.check(
                text,
                FORMAT,
                verifier.genesis(),
                proof -> verified(ProofJson.decode(proof, "statement", AccountStatement::read), verifier),
                StatementFile::toJson);
    }

    public String toJson(Genesis genesis) {
        ObjectNode json = putSummary(ProofJson.begin(FORMAT, genesis));
        ArrayNode entries = json.putArray("entries");
        statement.entries().forEach(entry -> EntryJson.putInto(entries.addObject(), entry, statement.scale()));
        json.putObject("proof").put("statement", HexFormat.of().formatHex(statement.encode()));
        return json.toPrettyString() + "\n";
    }

    public String toCsv() {
        return StatementCsv.write(statement);
    }

    /** Adds every field but the entries and the proof. */
    public ObjectNode putSummary(ObjectNode json) {
        json.put("account", statement.number())
                .put("member", statement.account().member())
                .put("asset", statement.assetId().toString())
                .put("scale", statement.scale())
                .put("from", Instant.ofEpochMilli(statement.fromMillis()).toString())
                .put("to", Instant.ofEpochMilli(statement.toMillis()).toString())
                .put("sealed_height", statement.height());
        StatementCsv.putPosition(json.putObject("opening"), statement.opening(), statement.scale());
        StatementCsv.putPosition(json.putObject("closing"), statement.closing(), statement.scale());
        return json;
    }

    private static StatementFile verified(AccountStatement statement, Verifier verifier) {
        return new StatementFile(
                verifier.statements().statement(statement).orThrow().value());
    }
}

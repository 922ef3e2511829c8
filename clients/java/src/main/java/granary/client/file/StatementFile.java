package granary.client.file;

import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.Genesis;
import granary.protocol.statement.AccountStatement;
import granary.protocol.verify.Verifier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.time.Instant;
import java.util.HexFormat;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.databind.json.JsonMapper;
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
        return tree(genesis).toPrettyString() + "\n";
    }

    /** Writes the text of {@link #toJson} without ever holding it whole. The writer stays open. */
    public void writeJson(Genesis genesis, Writer out) throws IOException {
        try {
            JsonMapper.shared()
                    .writerWithDefaultPrettyPrinter()
                    .without(StreamWriteFeature.AUTO_CLOSE_TARGET)
                    .without(StreamWriteFeature.AUTO_CLOSE_CONTENT)
                    .writeValue(out, tree(genesis));
        } catch (JacksonIOException e) {
            throw e.getCause();
        }
        out.write('\n');
    }

    public String toCsv() {
        var text = new StringBuilder();
        try {
            writeCsv(text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toString();
    }

    public void writeCsv(Appendable out) throws IOException {
        StatementCsv.write(statement, out);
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

    private ObjectNode tree(Genesis genesis) {
        ObjectNode json = putSummary(ProofJson.begin(FORMAT, genesis));
        // An entry's fields take many times its size, so they are made only as they are written.
        int scale = statement.scale();
        json.putPOJO(
                "entries",
                statement.entries().stream()
                        .map(entry -> EntryJson.putInto(json.objectNode(), entry, scale))
                        .iterator());
        json.putObject("proof").put("statement", HexFormat.of().formatHex(statement.encode()));
        return json;
    }

    private static StatementFile verified(AccountStatement statement, Verifier verifier) {
        return new StatementFile(
                verifier.statements().statement(statement).orThrow().value());
    }
}

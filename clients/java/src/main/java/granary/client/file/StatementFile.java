package granary.client.file;

import granary.protocol.chain.Handover;
import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.Epoch;
import granary.protocol.statement.AccountStatement;
import granary.protocol.verify.MissingHandoverException;
import granary.protocol.verify.Verifier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** A statement as JSON or CSV. Either carries the whole proof, and every other field is checked against that. */
public record StatementFile(AccountStatement statement) implements ProofFile {
    private static final String FORMAT = "granary-statement-1";

    /** Verifies offline. Throws {@link MalformedException} only if the text is neither our CSV nor a JSON object. */
    public static FileVerdict<StatementFile> check(String text, Verifier verifier) {
        if (StatementCsv.isOne(text)) {
            StatementCsv.requireOwnStart(text);
            try {
                StatementFile file = verified(
                        StatementCsv.proofIn(text),
                        verifier.after(StatementCsv.handoversIn(text)).orThrow().value());
                StatementCsv.compare(text, file.toCsv());
                return new FileVerdict.Genuine<>(file);
            } catch (MissingHandoverException _) {
                return new FileVerdict.LacksHandover<>();
            } catch (MalformedException e) {
                return new FileVerdict.NotGenuine<>(e.getMessage() + StatementCsv.ADVICE);
            }
        }
        return ProofJson.check(
                text,
                FORMAT,
                verifier,
                (proof, own) -> verified(ProofJson.decode(proof, "statement", AccountStatement::read), own));
    }

    /** Returns the first ledger time that is not before a period's bound, which therefore parts the entries as the bound does. */
    public static long boundMillis(Instant bound) {
        return bound.minusNanos(1).plusMillis(1).toEpochMilli();
    }

    @Override
    public boolean isHistoric(Epoch known) {
        return epochs().isHistoric(known);
    }

    @Override
    public String toJson(Epoch known) {
        return tree(known).toPrettyString() + "\n";
    }

    /** Writes the text of {@link #toJson} without ever holding it whole. The writer stays open. */
    public void writeJson(Epoch known, Writer out) throws IOException {
        try {
            JsonMapper.shared()
                    .writerWithDefaultPrettyPrinter()
                    .without(StreamWriteFeature.AUTO_CLOSE_TARGET)
                    .without(StreamWriteFeature.AUTO_CLOSE_CONTENT)
                    .writeValue(out, tree(known));
        } catch (JacksonIOException e) {
            throw e.getCause();
        }
        out.write('\n');
    }

    /** Returns a file with no handovers, for a reader who has them. */
    public String toCsv() {
        return csvWith(List.of());
    }

    public String toCsv(Epoch known) {
        return csvWith(HandoverFile.leadingTo(epochs().newest(), known));
    }

    private String csvWith(List<Handover> handovers) {
        var text = new StringBuilder();
        try {
            StatementCsv.write(statement, handovers, text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toString();
    }

    public void writeCsv(Epoch known, Appendable out) throws IOException {
        StatementCsv.write(statement, HandoverFile.leadingTo(epochs().newest(), known), out);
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

    private ObjectNode tree(Epoch known) {
        ObjectNode json = putSummary(ProofJson.begin(FORMAT, known));
        // An entry's fields take many times its size, so they are made only as they are written.
        int scale = statement.scale();
        json.putPOJO(
                "entries",
                statement.entries().stream()
                        .map(entry -> EntryJson.putInto(json.objectNode(), entry, scale))
                        .iterator());
        ObjectNode proof =
                json.putObject("proof").put("statement", HexFormat.of().formatHex(statement.encode()));
        HandoverFile.putInto(proof, epochs().newest(), known);
        return json;
    }

    private EpochSpan epochs() {
        return EpochSpan.of(statement.chain(), statement.accountProof(), statement.assetProof());
    }

    private static StatementFile verified(AccountStatement statement, Verifier verifier) {
        return new StatementFile(
                verifier.statements().statement(statement).orThrow().value());
    }
}

package granary.cli.prove;

import granary.cli.terminal.BaseCommand;
import granary.client.file.FileKind;
import granary.client.file.OperationFields;
import granary.client.file.PaymentFile;
import granary.client.file.ReceiptFile;
import granary.client.file.RefusalFields;
import granary.client.file.StatementFile;
import granary.client.trade.OperationDescriptions;
import granary.protocol.crypto.PublicKey;
import granary.protocol.state.Receipt;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The {@code verify} command checks a receipt or a statement offline, against genesis alone. */
@Command(name = "verify", description = "Check a receipt or a statement, with no network.")
public final class VerifyCommand extends BaseCommand implements Callable<Integer> {

    @Mixin
    OfflineCheck check;

    @Override
    public Integer call() {
        return switch (FileKind.of(check.text())) {
            case STATEMENT -> check.run(common, StatementFile::check, (file, _) -> describe(file));
            case PAYMENT -> check.run(common, PaymentFile::check, (file, _) -> ReceiptCommand.describe(file));
            case RECEIPT, OTHER -> check.run(common, ReceiptFile::check, (file, _) -> describe(file));
        };
    }

    private static OfflineCheck.Proven describe(StatementFile file) {
        var fields = new LinkedHashMap<String, Object>();
        file.putSummary(JsonNodeFactory.instance.objectNode()).forEachEntry(fields::put);
        fields.put("entries", file.statement().entries().size());
        return new OfflineCheck.Proven(fields, StatementCommand.summary(file.statement()));
    }

    private static OfflineCheck.Proven describe(ReceiptFile file) {
        Receipt receipt = file.receipt();
        List<Operation> operations = file.transaction().body().operations();
        TransactionKey key = file.transaction().key();
        List<String> signers = file.transaction().body().signers().stream()
                .map(PublicKey::toString)
                .toList();
        var fields = new LinkedHashMap<String, Object>();
        fields.put("id", key.id().toString());
        fields.put("origin", Long.toString(key.origin()));
        fields.put("body_hash", key.bodyHash().toString());
        fields.put("signers", signers);
        fields.put("outcome", file.outcome().toString());
        ObjectNode place = RefusalFields.of(file.proof(), operations);
        place.properties().forEach(field -> fields.put(field.getKey(), field.getValue()));
        file.caution().ifPresent(words -> fields.put("caution", words));
        fields.put("height", receipt.height());
        fields.put("position", receipt.position());
        fields.put("operations", operations.stream().map(OperationFields::of).toList());
        String reference = file.transaction().body().reference();
        fields.put("reference", reference);

        var lines = new ArrayList<String>();
        String where = file.proof().isOwn() ? " at" : ". It was never ordered: another used its id at";
        String what = file.outcome().usesId() ? "Transaction" : "One body that names the id";
        lines.add("%s %s: %s%s height %d, position %d."
                .formatted(what, key.id(), file.outcome(), where, receipt.height(), receipt.position()));
        RefusalFields.inWords(place).ifPresent(lines::add);
        file.caution().ifPresent(words -> lines.add("CAUTION: " + words));
        operations.forEach(operation -> lines.add("  " + OperationDescriptions.BARE.of(operation)));
        lines.add("Origin %d, body hash %s.".formatted(key.origin(), key.bodyHash()));
        signers.forEach(signer -> lines.add("Sent with the key " + signer + "."));
        lines.add("Signed by %d orderers and %d executors."
                .formatted(
                        receipt.seal().finalization().voters().count(),
                        receipt.seal().executors().count()));
        return new OfflineCheck.Proven(fields, String.join("\n", lines) + EntryRows.referenceLine(reference));
    }
}

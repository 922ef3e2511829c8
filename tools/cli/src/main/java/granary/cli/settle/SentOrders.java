package granary.cli.settle;

import granary.cli.terminal.UserFiles;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.MalformedException;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import granary.runtime.SetupException;
import granary.runtime.disk.AtomicFile;
import granary.runtime.disk.Folders;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * Stores the transactions that a folder's commands have sent, by id, so that a retry sends the same bytes. A rebuilt
 * transaction could differ, since the first try may have changed the keys or taken the account number that it used.
 */
record SentOrders(Path dir) {
    /** An order, and the options that asked for it. */
    private record Sent(String request, SignedOrder order) {}

    private record Stored(String request, List<String> sentences, byte[] transaction) {}

    /**
     * Returns the order that this request first made under the id, which is on disk by then. Tries that race all get the same one.
     * A different request under a stored id has a file of its own, and the ledger decides between them.
     */
    SignedOrder keptOr(TransactionId id, String request, Supplier<SignedOrder> make) {
        Sent first = keptOr(firstFile(id), request, make);
        if (first.request().equals(request)) {
            return first.order();
        }
        UUID digest = UUID.nameUUIDFromBytes(request.getBytes(StandardCharsets.UTF_8));
        return keptOr(folder().resolve(id + "." + digest + ".json"), request, make)
                .order();
    }

    /** Returns the first transaction that this folder made under the order's id, if that is known to do something else. */
    Optional<TransactionKey> otherThan(String request, SignedOrder order) {
        TransactionBody body = order.transaction().body();
        return Optional.of(read(firstFile(body.id())))
                .filter(first -> !first.request().equals(request))
                .map(first -> first.order().transaction())
                .filter(first -> first.body().origin() == body.origin()
                        && arePaymentsThatDiffer(first.body().operations(), body.operations()))
                .map(Transaction::key);
    }

    /**
     * One request can give different operations, since a try chooses a free account's number, an expiry, a hold's remainder or a
     * route. A payment's payer, payee and amount are the user's own.
     */
    private static boolean arePaymentsThatDiffer(List<Operation> one, List<Operation> other) {
        return one.getFirst() instanceof Operation.Transfer start
                && one.getLast() instanceof Operation.Transfer end
                && other.getFirst() instanceof Operation.Transfer otherStart
                && other.getLast() instanceof Operation.Transfer otherEnd
                && (start.from() != otherStart.from()
                        || start.amount() != otherStart.amount()
                        || end.to() != otherEnd.to());
    }

    private Sent keptOr(Path file, String request, Supplier<SignedOrder> make) {
        if (Files.notExists(file)) {
            keep(file, request, make.get());
        }
        return read(file);
    }

    private static Sent read(Path file) {
        try {
            Stored stored = JsonMapper.shared().readValue(UserFiles.read(file), Stored.class);
            var order = new SignedOrder(Transaction.parse(Bytes.wrap(stored.transaction())), stored.sentences());
            return new Sent(stored.request(), order);
        } catch (JacksonException | MalformedException e) {
            throw new SetupException(file + " is damaged, and it alone has what was sent under this id", e);
        }
    }

    private void keep(Path file, String request, SignedOrder order) {
        var stored = new Stored(
                request, order.sentences(), order.transaction().bytes().array());
        try {
            Files.createDirectories(folder());
            Folders.sync(dir);
            AtomicFile.create(file, JsonMapper.shared().writeValueAsString(stored) + "\n");
        } catch (FileAlreadyExistsException _) {
            // Another try was first, and its order stands.
        } catch (IOException e) {
            throw SetupException.unwritable(file, e);
        }
    }

    private Path firstFile(TransactionId id) {
        return folder().resolve(id + ".json");
    }

    private Path folder() {
        return dir.resolve("sent");
    }
}

package granary.cli.settle;

import granary.cli.terminal.UserFiles;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.MalformedException;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import granary.runtime.SetupException;
import granary.runtime.disk.AtomicFile;
import granary.runtime.disk.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * Stores the transactions that a folder's commands have sent, by id, so that a retry sends the same bytes. A rebuilt
 * transaction could differ, since the first try may have changed the keys or taken the account number that it used.
 */
record SentOrders(Path dir) {
    /** An order, and the options that asked for it. */
    record Sent(String request, SignedOrder order) {}

    private record Stored(String request, List<String> sentences, byte[] transaction) {}

    boolean mayHave(TransactionId id) {
        return !Files.notExists(file(id));
    }

    Optional<Sent> find(TransactionId id) {
        if (!mayHave(id)) {
            return Optional.empty();
        }
        try {
            Stored stored = JsonMapper.shared().readValue(UserFiles.read(file(id)), Stored.class);
            var order = new SignedOrder(Transaction.parse(Bytes.wrap(stored.transaction())), stored.sentences());
            return Optional.of(new Sent(stored.request(), order));
        } catch (JacksonException | MalformedException e) {
            throw new SetupException(file(id) + " is damaged, and it alone has what was sent under this id", e);
        }
    }

    /** The order is on disk when this returns. */
    void keep(String request, SignedOrder order) {
        Path file = file(order.transaction().key().id());
        var stored = new Stored(
                request, order.sentences(), order.transaction().bytes().array());
        try {
            Files.createDirectories(folder());
            AtomicFile.write(file, JsonMapper.shared().writeValueAsString(stored) + "\n");
            Folders.sync(dir);
        } catch (IOException e) {
            throw new SetupException("cannot write " + file + ", so nothing was sent: " + e, e);
        }
    }

    private Path file(TransactionId id) {
        return folder().resolve(id + ".json");
    }

    private Path folder() {
        return dir.resolve("sent");
    }
}

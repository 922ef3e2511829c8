import granary.client.answer.Answer;
import granary.client.GranaryClient;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Ed25519;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import granary.runtime.ClientRuntime;
import granary.runtime.DirectorySource;
import granary.runtime.KeyFile;

void main() {
    // A local network's folder. A member has its own genesis.json, member.key and accounts.key.
    var dir = Path.of(".granary");
    var genesis = GenesisFile.readAgreed(dir.resolve("genesis.json"));
    var memberKey = Ed25519.SCHEME.signer(KeyFile.read(dir.resolve("example/member-1.key")));
    var payer = Ed25519.SCHEME.signer(KeyFile.read(dir.resolve("example/account-1.key")));
    var timeout = Duration.ofSeconds(60);
    // The client stores each change of nodes there, so that retired keys cannot fool it after a restart.
    var directory = DirectorySource.besideGenesis(genesis, dir.resolve("genesis.json"));

    try (var runtime = new ClientRuntime(1);
            var client = GranaryClient.connect(runtime, directory, 1, memberKey)) {
        var id = TransactionId.at(System.currentTimeMillis(), new SecureRandom());
        var body = TransactionBody.transfer(genesis, id, payer.publicKey(), new Operation.Transfer(1, 2, 500), Bytes.EMPTY);

        // Keep this. If the answer is Unknown, submit it again: a new one could pay twice.
        var transaction = Transaction.signAlone(genesis, body.withReference("Invoice 42"), payer);
        if (!(client.submit(transaction, timeout).join() instanceof Answer.Settled settled)) {
            throw new IllegalStateException("the transfer did not settle");
        }
        IO.println("Settled at height " + settled.height() + ", and the receipt is verified.");
        IO.println("Account 2 has " + client.account(2, timeout).join().account().orElseThrow().balance() + ".");
    }
}

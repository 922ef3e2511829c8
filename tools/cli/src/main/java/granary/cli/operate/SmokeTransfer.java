package granary.cli.operate;

import granary.cli.folder.DemoLedgerAccess;
import granary.client.GranaryClient;
import granary.client.answer.Answer;
import granary.localnet.LocalNetwork;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.runtime.ClientRuntime;
import granary.runtime.DirectorySource;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;

/** Smoke-tests a ledger without changing a balance: one transaction moves one unit to another account and back. */
final class SmokeTransfer {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final long THERE = 1;
    private static final long HERE = 0;

    private SmokeTransfer() {}

    /** If the account has been emptied, the answer is a refusal, which is saved and proven like any other. */
    static Answer send(LocalNetwork network) {
        Genesis genesis = network.genesis();
        List<Signer> signers =
                List.of(network.keys().account(HERE), network.keys().account(THERE));
        var body = new TransactionBody(
                TransactionBody.networkTag(genesis),
                TransactionId.at(System.currentTimeMillis(), new SecureRandom()),
                HERE,
                signers.stream().map(Signer::publicKey).toList(),
                List.of(new Operation.Transfer(HERE, THERE, 1), new Operation.Transfer(THERE, HERE, 1)),
                Bytes.EMPTY);
        Transaction transaction =
                Transaction.signTogether(genesis, List.of(body), signers).getFirst();
        int member = new DemoLedgerAccess(network).memberFor(HERE);
        var known = DirectorySource.of(network.directory());
        try (var runtime = new ClientRuntime(1);
                var client = GranaryClient.connect(runtime, known, member, network.clientKey(member))) {
            return client.submit(transaction, TIMEOUT).join();
        }
    }
}

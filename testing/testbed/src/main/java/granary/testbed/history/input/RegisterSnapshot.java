package granary.testbed.history.input;

import granary.localnet.NetworkPlan;
import granary.protocol.crypto.PublicKey;
import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterRecord;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Consent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The register at one end of the run, without the load's plain accounts. A fresh network's start has no such file.
 *
 * @param benchKeys for each account, the one key with which the benchmark signs its plain transfers
 */
public record RegisterSnapshot(Map<RecordKey, RegisterRecord> records, Map<Long, PublicKey> benchKeys) {
    static RegisterSnapshot in(Path file) throws IOException {
        var register = new RegisterSnapshot(new LinkedHashMap<>(), new HashMap<>());
        if (Files.exists(file)) {
            new RecordTable(file, "record,bench_key").forEachRow(line -> {
                RegisterRecord record = line.decode(0, RegisterRecord::read);
                register.records.put(record.key(), record);
                if (record instanceof Account account && line.length(1) > 0) {
                    register.benchKeys.put(account.number(), line.decode(1, PublicKey::read));
                }
            });
        }
        return register;
    }

    /** Empty for one of the load's accounts that is as it was opened, but for its balance. */
    public Optional<Account> account(long number) {
        return Optional.ofNullable((Account) records.get(new RecordKey.OfAccount(number)));
    }

    public long held(long number) {
        return account(number).map(Account::held).orElse(0L);
    }

    public AccountStatus status(long number) {
        return account(number).map(Account::status).orElse(AccountStatus.OPEN);
    }

    public boolean isFrozenByIssuer(long number) {
        return account(number).filter(account -> account.issuerFlags().frozen()).isPresent();
    }

    /** Whether the issuer has withdrawn its consent from the account, or from its member. */
    public boolean lacksConsent(long number) {
        Optional<Account> account = account(number);
        int member = account.map(Account::member).orElseGet(() -> Math.floorMod(number, NetworkPlan.MEMBERS));
        return account.filter(found -> found.issuerFlags().consentWithdrawn()).isPresent()
                || (records.get(new RecordKey.OfAsset(asset(number))) instanceof Asset asset
                        && asset.consents().to(member) == Consent.WITHDRAWN);
    }

    public AssetId asset(long number) {
        return account(number).map(Account::asset).orElse(NetworkPlan.DEMO_ASSET.asset());
    }

    public boolean isSignedFor(long number) {
        return account(number)
                .map(Account::keys)
                .map(ring -> ring.threshold() == 1 && ring.keys().contains(benchKeys.get(number)))
                .orElse(true);
    }

    public <T> Stream<T> all(Class<T> type) {
        return records.values().stream().filter(type::isInstance).map(type::cast);
    }
}

package granary.gateway.http;

import granary.gateway.access.Authenticator;
import granary.gateway.access.OperatorToken;
import granary.gateway.access.Permission;
import granary.gateway.access.RevokedTokens;
import granary.gateway.access.TokenStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Supplier;

/** For tests whose callers show no token. */
final class NoTokens implements RevokedTokens {
    static Authenticator authenticator(Path dir) {
        var tokens = new TokenStore(dir.resolve("tokens"));
        return new Authenticator(
                new OperatorToken(dir.resolve("token"), tokens), tokens, new NoTokens(), Permission.NONE);
    }

    @Override
    public boolean isKnownRevoked(String sha256) {
        return true;
    }

    @Override
    public boolean isRevokedEvenInAHalt(String sha256, Supplier<Duration> timeLeft) {
        return false;
    }

    @Override
    public boolean isRevoked(String sha256, Supplier<Duration> timeLeft) {
        return true;
    }
}

package granary.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica that takes its tokens from a folder which it must not write to. */
class SharedTokensTest {
    private static final TokenGrant READER = TokenGrant.unlimited(Permission.READ);

    private final TokenStore source;
    private final TokenStore replica;
    private final Path operatorFile;

    SharedTokensTest(@TempDir Path origin, @TempDir Path data) throws IOException {
        source = new TokenStore(Files.createDirectory(origin.resolve("tokens")));
        replica = new TokenStore(data.resolve("tokens"), Optional.of(source.folder()));
        operatorFile = source.folder().resolve("token");
    }

    @Test
    void itKnowsASharedTokenAtOnceAndMarksItsRevocationInItsOwnFolder() {
        String token = source.create("payroll", READER, Optional.empty());
        assertThat(replica.recordOf(token).orElseThrow().revoked()).isEmpty();

        replica.revoke("payroll");

        assertThat(replica.recordOf(token).orElseThrow().revoked()).isPresent();
        assertThat(replica.names()).containsExactly("payroll");
        assertThat(source.recordOf(token).orElseThrow().revoked()).isEmpty();
    }

    @Test
    void itMakesNoTokenThatTheOtherReplicasWouldLack() {
        assertThatThrownBy(() -> replica.create("own", READER, Optional.empty()))
                .hasMessageContaining("no other replica");
        assertThatThrownBy(() -> new OperatorToken(operatorFile, replica)).hasMessageContaining("there is no key file");
    }

    @Test
    void itReplacesTheOperatorsTokenOnlyByTheSharedSuccessor() {
        var shared = new OperatorToken(operatorFile, source);
        var own = new OperatorToken(operatorFile, replica);
        String old = own.sha256();
        assertThatThrownBy(own::replace).hasMessageContaining("has been given up");

        shared.replace();
        own.replace();

        assertThat(own.sha256()).isEqualTo(shared.sha256()).isNotEqualTo(old);
        assertThat(replica.isRetired(old)).isTrue();
    }
}

package granary.backoffice.sql;

import java.io.FileNotFoundException;
import java.net.UnknownHostException;
import java.security.GeneralSecurityException;
import java.sql.SQLException;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.postgresql.util.PSQLException;

/** Tells the database's errors that pass by themselves from those that somebody must put right. */
final class SqlFailures {
    /**
     * The SQLSTATEs that begin so pass: a broken connection, a rollback, a lack of resources, a lock or a database that is
     * closed for now, a shutdown, a system error, a standby during a failover, and a table or key that a restore has yet to
     * make.
     */
    private static final String PASSING = "(08|40|53|55|57|58|25006|42P01|" + FeedTables.NO_KEY + ").*";

    /** The driver's state for a server that wants a password, or has no TLS. */
    private static final String REJECTED = "08004";

    /** The driver's state for a broken connection. With no cause, it is for a certificate that names another host. */
    private static final String FAILED = "08006";

    /** PgBouncer has this one state for its refusals and its outages, so only the words tell them apart. */
    private static final String FROM_A_POOLER = "08P01";

    private static final Pattern POOLERS_REFUSAL = Pattern.compile(
            "authentication failed|no such (user|database)|login rejected|SSL required|unsupported startup parameter");

    private SqlFailures() {}

    static boolean passes(SQLException failure) {
        String state = String.valueOf(failure.getSQLState());
        boolean isMistake = state.equals(REJECTED)
                || (state.equals(FROM_A_POOLER)
                        && POOLERS_REFUSAL.matcher(inWords(failure)).find())
                || (state.equals(FAILED) && failure.getCause() == null && !isFromServer(failure))
                || causesOf(failure)
                        .anyMatch(cause -> cause instanceof GeneralSecurityException
                                || cause instanceof FileNotFoundException
                                || cause instanceof ReflectiveOperationException);
        return state.matches(PASSING) && !isMistake;
    }

    /** A restore may drop the database or the schema first, and makes the grants last. */
    static boolean passesInARestore(SQLException failure) {
        return String.valueOf(failure.getSQLState()).matches("3D000|3F000|" + FeedTables.NOT_PERMITTED);
    }

    /** For many failures the driver says only that the attempt failed. */
    static String inWords(SQLException failure) {
        return switch (failure.getCause()) {
            case null -> String.valueOf(failure.getMessage());
            case UnknownHostException unknown -> "its name does not resolve: " + unknown.getMessage();
            case FileNotFoundException _ -> failure.getMessage() + " See 'sslrootcert' in docs/sql.md";
            case Throwable cause
            when cause.getMessage() != null -> failure.getMessage() + " (" + cause.getMessage() + ")";
            case Throwable _ -> String.valueOf(failure.getMessage());
        };
    }

    private static boolean isFromServer(SQLException failure) {
        return failure instanceof PSQLException known && known.getServerErrorMessage() != null;
    }

    private static Stream<Throwable> causesOf(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause);
    }
}

package granary.backoffice.sql;

import java.net.InetAddress;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import org.postgresql.Driver;
import org.postgresql.PGProperty;

/**
 * Tries a URL's hosts one at a time. Given them all, the driver would look up one password and choose one kind of TLS for
 * the whole list, and would report only the last host's failure.
 */
record DatabaseHosts(DatabaseUrl url, DatabaseTls tls) {
    /** A mistake at any host is thrown in preference to an outage, which may be only a standby's. */
    Connection connect(Properties defaults) throws SQLException {
        SQLException worst = null;
        for (Properties settings : attempts(defaults)) {
            try {
                return Objects.requireNonNull(new Driver().connect("jdbc:postgresql://", settings));
            } catch (SQLException e) {
                if (worst == null || (SqlFailures.passes(worst) && !SqlFailures.passes(e))) {
                    worst = e;
                }
            }
        }
        throw Objects.requireNonNull(worst);
    }

    /** Returns all that the driver will go by, for each attempt in turn. */
    List<Properties> attempts(Properties defaults) {
        Properties all = url.settings(defaults);
        String[] hosts = all.getProperty(PGProperty.PG_HOST.getName(), "").split(",", -1);
        String[] ports = all.getProperty(PGProperty.PG_PORT.getName(), "").split(",", -1);
        String wanted = all.getProperty(PGProperty.TARGET_SERVER_TYPE.getName(), "any");
        var attempts = new ArrayList<Properties>();
        for (String kind : kindsFor(wanted)) {
            var round = new ArrayList<Properties>();
            for (int index = 0; index < hosts.length; index++) {
                Properties settings = at(hosts[index], ports[index], defaults);
                PGProperty.TARGET_SERVER_TYPE.set(settings, kind);
                round.add(settings);
            }
            if (PGProperty.LOAD_BALANCE_HOSTS.getBoolean(all)) {
                Collections.shuffle(round);
            }
            attempts.addAll(round);
        }
        return attempts;
    }

    private static List<String> kindsFor(String wanted) {
        return switch (wanted) {
            case "preferPrimary" -> List.of("primary", "any");
            case "preferSecondary", "preferSlave" -> List.of("secondary", "any");
            default -> List.of(wanted);
        };
    }

    private Properties at(String host, String port, Properties defaults) {
        // A password file has an IPv6 address without its brackets.
        String bare = host.replaceAll("[\\[\\]]", "");
        Properties settings = url.settingsAt(bare, port, defaults);
        PGProperty.PG_HOST.set(settings, host);
        tls.applyTo(settings, isLoopback(bare));
        PGProperty.SOCKET_FACTORY.set(settings, TimedSockets.class.getName());
        return settings;
    }

    /** No other name counts, since it may mean another address at the next look-up. */
    private static boolean isLoopback(String host) {
        try {
            return host.equalsIgnoreCase("localhost")
                    || InetAddress.ofLiteral(host).isLoopbackAddress();
        } catch (IllegalArgumentException isAName) {
            return false;
        }
    }
}

package dev.vatline.examples.payments;

import dev.vatline.api.Failure;
import dev.vatline.api.Feed;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.examples.payments.Postings.Posting;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;

/**
 * A process that writes each of a hub's postings into PostgreSQL exactly once. Its arguments are the hub's name and a JDBC
 * URL, and it finds the cluster in the variables that {@code vatline env} sets. The rows are its only state, so it can be
 * killed at any time. If two run, the primary key refuses the slower one's rows.
 */
public final class PostingWriter {
    private PostingWriter() {}

    public static void main(String[] arguments) throws InterruptedException {
        ClientOptions options = ClusterVariables.options();
        while (true) {
            try (Connection database = DriverManager.getConnection(arguments[1]);
                    Client client = Client.connect(options)) {
                copy(client, client.lookup(arguments[0], Postings.class), database);
            } catch (SQLException | Failure error) {
                System.err.println("starting again in a second: " + error.getMessage());
                Thread.sleep(Duration.ofSeconds(1));
            }
        }
    }

    private static void copy(Client client, Postings hub, Connection database) throws SQLException {
        Feed.Position written = lastWritten(database);
        database.setAutoCommit(false);
        while (true) {
            List<Feed.Entry<Posting>> entries = client.await(hub.postings(written));
            insert(entries, database);
            database.commit();
            written = entries.getLast().position();
        }
    }

    private static Feed.Position lastWritten(Connection database) throws SQLException {
        try (Statement statement = database.createStatement()) {
            statement.execute("""
                    CREATE TABLE IF NOT EXISTS postings (
                        number bigint PRIMARY KEY, id bigint NOT NULL, account text NOT NULL, euros numeric NOT NULL)""");
            ResultSet last = statement.executeQuery("SELECT number, id FROM postings ORDER BY number DESC LIMIT 1");
            return last.next() ? new Feed.Position(last.getLong(1), last.getLong(2)) : Feed.Position.START;
        }
    }

    private static void insert(List<Feed.Entry<Posting>> entries, Connection database) throws SQLException {
        try (PreparedStatement insert = database.prepareStatement("INSERT INTO postings VALUES (?, ?, ?, ?)")) {
            for (Feed.Entry<Posting> entry : entries) {
                insert.setLong(1, entry.position().number());
                insert.setLong(2, entry.position().id());
                insert.setString(3, entry.item().account());
                insert.setBigDecimal(4, entry.item().euros());
                insert.addBatch();
            }
            insert.executeBatch();
        }
    }
}

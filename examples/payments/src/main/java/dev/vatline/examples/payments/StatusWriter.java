package dev.vatline.examples.payments;

import dev.vatline.api.Caller;
import dev.vatline.api.Event;
import dev.vatline.client.Client;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.util.List;

/**
 * A process that writes the status changes of any number of hubs into PostgreSQL, each exactly once. Its arguments are its name as
 * a subscriber and a JDBC URL. Any number can run, and be killed at any time, since the primary key drops an event that comes again.
 */
public final class StatusWriter {
    private StatusWriter() {}

    public static void main(String[] arguments) throws SQLException {
        String subscriber = arguments[0];
        String url = arguments[1];
        try (Connection database = DriverManager.getConnection(url);
                Statement statement = database.createStatement()) {
            statement.execute("""
                    CREATE TABLE IF NOT EXISTS status_changes (
                        id uuid PRIMARY KEY, hub text NOT NULL, number bigint NOT NULL, time timestamptz NOT NULL,
                        holder text, reference text NOT NULL, status text NOT NULL)""");
        }
        try (Client client = Client.connect(ClusterVariables.options())) {
            var _ = client.subscribe(subscriber, StatusChange.class, events -> insert(events, url));
            System.err.println("the session has ended: " + client.ended().join());
        }
    }

    private static void insert(List<Event<StatusChange>> events, String url) throws SQLException {
        try (Connection database = DriverManager.getConnection(url);
                PreparedStatement insert = database.prepareStatement(
                        "INSERT INTO status_changes VALUES (?, ?, ?, ?, ?, ?, ?) ON CONFLICT (id) DO NOTHING")) {
            for (Event<StatusChange> event : events) {
                insert.setObject(1, event.id());
                insert.setString(2, event.vat());
                insert.setLong(3, event.number());
                insert.setTimestamp(4, Timestamp.from(event.time()));
                insert.setString(5, event.caller().map(Caller::holder).orElse(null));
                insert.setString(6, event.item().reference());
                insert.setString(7, event.item().status().name());
                insert.addBatch();
            }
            insert.executeBatch();
        }
    }
}

package dev.vatline.gateway;

import dev.vatline.gateway.web.Routes;
import dev.vatline.gateway.web.WebServer;
import dev.vatline.node.WebPort;

/** All that a node serves on its web port. */
public final class Gateway extends WebServer {
    @Override
    protected void addRoutes(Routes routes, WebPort.Site site) {}
}

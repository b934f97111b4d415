/** Lets a subscriber read its topics over HTTP. A gateway keeps nothing between requests, so each can go to any node. */
package dev.vatline.gateway.topic;

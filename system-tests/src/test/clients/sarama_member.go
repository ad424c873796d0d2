// A group member with the arguments and the output of group_member.py.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/Shopify/sarama"
)

type recordPrinter struct{}

func (recordPrinter) Setup(sarama.ConsumerGroupSession) error {
	_, err := fmt.Println("assigned")
	return err
}

func (recordPrinter) Cleanup(sarama.ConsumerGroupSession) error { return nil }

func (recordPrinter) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for message := range claim.Messages() {
		fmt.Println(message.Partition, message.Offset)
		session.MarkMessage(message, "")
	}
	return nil
}

func main() {
	library, bootstrap, groupName, topic := os.Args[1], os.Args[2], os.Args[3], os.Args[4]
	sarama.Logger = log.New(os.Stderr, "", log.Lmicroseconds)
	config := sarama.NewConfig()
	config.Consumer.Offsets.Initial = sarama.OffsetOldest
	isOldRelease := library != "CURRENT_SARAMA"
	if isOldRelease {
		config.Version = sarama.V2_1_0_0
	}
	if library == "SARAMA_SHORT_BACKOFF" {
		config.Consumer.Retry.Backoff = 100 * time.Millisecond
	}
	client, err := sarama.NewClient(strings.Split(bootstrap, ","), config)
	if err != nil {
		log.Fatal(err)
	}
	group, err := sarama.NewConsumerGroupFromClient(groupName, client)
	if err != nil {
		log.Fatal(err)
	}
	for {
		if err := group.Consume(context.Background(), []string{topic}, recordPrinter{}); err != nil {
			log.Print(err)
			time.Sleep(100 * time.Millisecond)
			if isOldRelease {
				// It keeps dialing a dead coordinator unless the application refreshes it.
				log.Print(client.RefreshCoordinator(groupName))
			}
		}
	}
}

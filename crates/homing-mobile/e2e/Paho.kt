// Debian has no Paho for Java, so this is built only if $PAHO names its jar.

import java.util.concurrent.LinkedBlockingQueue
import javax.net.SocketFactory
import org.eclipse.paho.client.mqttv3.MqttClient
import org.eclipse.paho.client.mqttv3.MqttConnectOptions

class Paho(sockets: SocketFactory) : Exchange {
    private val heard = LinkedBlockingQueue<String>()
    private val client = MqttClient("tcp://localhost", "ann", null).apply {
        connect(MqttConnectOptions().apply { socketFactory = sockets })
        subscribe("echo", 1) { _, message -> heard.put("$message") }
    }

    override fun invoke(number: Int) {
        client.publish("echo", "$number".toByteArray(), 1, false)
        check(heard.take() == "$number")
    }
}
